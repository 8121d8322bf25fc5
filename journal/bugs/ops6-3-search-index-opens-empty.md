# A search index that had lost its commit opened empty

## Found by

An independent tester of the operator's tools, who removed each file of a backup in turn.

## How it showed

With `segments_N` gone, `restore` exited 0, the node was ready, and a search found none of 10 rows.

## Cause

Lucene makes a new index where it finds no commit. That is right before a store's first checkpoint, and nothing told the two cases
apart.

## Fix

A data folder that has a checkpoint does not open if its index has no commit. So a start fails, and a restore or repair refuses that
backup.

## Test

`JournaledEngineTest.aSearchIndexThatHasLostItsCommitDoesNotOpenEmpty`, which fails without the fix.

## Cost

None.

## What failed

The first fix took any resume point for a checkpoint, but a new epoch writes one without a flush. An independent tester (brk6-1) showed that a
new search store with three copies never started again after a kill. The check now needs a checkpoint beyond offset 0, and
`aSearchIndexThatWasRelabelledAndNeverFlushedOpens` covers it.
