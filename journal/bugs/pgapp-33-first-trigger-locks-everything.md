# A team's first trigger blocked writes to every personal table

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

Sign-ups waited for a migration of another table.

## Cause

The event trigger added the trigger that watches sweeps to each table, inside the migration.

## Fix

It does so only for tables that the migration has locked. The next sweep does the rest, each in a transaction of its own.

## Cost

That sweep fails and is tried again while a table cannot be locked within 500 ms.

## Test

`OrdinaryAppsTest.aFirstTriggerLocksNoOtherTable`

## What failed

The first form of the fix also took in locked partitions. A partition has the trigger only through its parent, so a database's first
`CREATE TRIGGER` failed if it was on a partition: `trigger "zzz_cen_sweep" for table "payments_old" does not exist`. Partitions are now left
to the next sweep. `OrdinaryAppsTest.aFirstTriggerMayBeOnAPartition` fails without that.
