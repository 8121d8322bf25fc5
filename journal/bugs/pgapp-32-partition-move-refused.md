# A co-owner's move between partitions got `CE001` if the table had a generated column

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

Bob paid a transfer that was kept for Ann.

## Cause

The update left a hash of the whole row for the insert that follows, and a generated column differs between the two.

## Fix

The note has only the links. A copy of the row would match that too, so a trigger's condition takes the note away as soon as the
row is stored.

## Cost

One more condition for each written row.

## Test

`DeadGenerationsTest.aLiveCoOwnerMayMoveAKeptRowBetweenPartitionsAndMayNotCopyIt`
