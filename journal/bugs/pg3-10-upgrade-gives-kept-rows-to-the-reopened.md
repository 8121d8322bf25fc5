# The upgrade left a reopened subject her old kept rows, and her erasure completed with them

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

0.2.0 showed a reopened customer the order that had been kept from before her erasure, under the same address. After the upgrade
nothing was in doubt, the erasure turned complete, and the rows were not deleted when due.

## Cause

The upgrade looked only for keys that had passed to another subject.

## Fix

In a table that gains its stamps in the upgrade, rows under a key that the same subject had before her erasure are undated too.

## Test

`UpgradeTest.aSubjectWhoCameBackToHerOwnKeptRowsIsInDoubtToo`.

## Cost

Such a subject's erasure is partial until the team says which rows are new, even if all are.

## What failed

Nothing.
