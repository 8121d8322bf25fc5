# A file over the hourly limit was partly erased

## Found by

An independent tester of requests, holds and files.

## How it showed

Under a limit of 4, three subjects of a file of six were erased with no approval.

## Cause

That of [requests-2](requests-2-file-in-two-batches.md): the first pass was judged without the reopened subjects.

## Fix

The same.

## Cost

Nothing more.

## Test

`FileErasureTest.aFileMeetsTheBrakesAsOneBatchOfItsNewSubjects`
