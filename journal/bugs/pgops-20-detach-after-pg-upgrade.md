# Detach failed after pg_upgrade

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

It failed with "permission denied to drop role", even with `--force`.

## Cause

From version 16, `CREATEROLE` reaches no role that an upgrade has brought over.

## Fix

`detach` leaves that role, and prints the statement that drops it.

## Cost

None.

## Test

`OperatingTest.aFewGrantsDoInPlaceOfASuperuser` ends with a detach that may not drop the role.
