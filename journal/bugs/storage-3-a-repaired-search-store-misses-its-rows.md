# A repaired search store misses its rows

## Found by

An independent tester of the store nodes' core.

## How it showed

It listed 200 rows and found 50.

## Cause

The rows and the index are saved at different moments, and a repair has no log to level them.

## Fix

A repair builds the index again from the rows.

## Cost

That takes as long as indexing the shard.

## Test

`LiveSnapshotTest.aTextIndexThatIsAheadOfItsRowsIsBuiltAgain`.
