# A cancelled file still erased its reopened subjects

## Found by

An independent tester of requests, holds and files.

## How it showed

`erase --file --yes --include-reopened` made two batches. Cancelling the first left the second to start.

## Cause

The command learned generations by sending the file once, and then sent the reopened subjects again after the batch had closed.

## Fix

It asks `POST /v1/erasures/check` for the generations first, and sends the file once.

## Cost

One more call for each 10,000 subjects, only with `--include-reopened`. An authority node of 0.4.0 [lacks that call](asks-5-new-command-on-old-nodes.md).

## Test

`FileErasureTest.aFileMeetsTheBrakesAsOneBatchOfItsNewSubjects`
