# After a table was dropped, writes to another got `42P01`

## Found by

An independent tester of PostgreSQL under a Django app.

## How it showed

A migration dropped a child table. Until the next attach, each change of its parent's owners failed.

## Cause

The parent kept the trigger that hands owners on. So did a table that had pointed at the dropped one.

## Fix

Those triggers do nothing while their table is gone and no other has its name.

## Cost

One look-up of a name for each call.

## Test

`OwnedColumnsTest.theirOwnersGoOnChangingOnceTheirTablesAreDropped`, which failed without the fix
