# A repeated job brought back a row that had been claimed and erased

## Found by

An independent tester of PostgreSQL.

## How it showed

A guest's order was claimed and erased. Its job ran again, and the order showed.

## Cause

A linked row's key was recorded only with `moves` and a sequence or a UUID.

## Fix

The key of every row that may have changed hands is recorded.

## Cost

See [the rule for rows with no link](../postgres-unlinked-rows.md).

## Test

`UnlinkedRowsTest.aRepeatedJobIsRefusedBeforeAndAfterTheSweepOfItsClaimedRow`
