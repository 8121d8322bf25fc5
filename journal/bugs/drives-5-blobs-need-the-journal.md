# A blob store's checkpoint needed the journal

## Found by

An independent tester of the built-in stores' storage.

## How it showed

A node of five copies lost power, and its folders were copied one by one. It answered 500 for 39 of 40 confirmed blobs.

## Cause

`Packs.sync` took a borrowed segment's bytes for durable. On a crowded node they are durable only in the journal, whose replay mends the log's file. Once the copying had parted the hard links, that was no longer the engine's file.

## Fix

`Packs` syncs the newest borrowed segment with `BorrowedSegments.syncNewest`, as the other engines do. A backup copies that segment under each of its names.

## Cost

One more sync in each checkpoint of a blob store.

## Test

`BorrowingBlobTest.aFlushSyncsTheSegmentThatIsBorrowed`.
