# Splitting a search store with a large subject ended every copy

## Found by

An independent tester of the system's limits.

## How it showed

A subject of two million rows was split off, on nodes with 384 MiB of heap. All three copies ran out of heap, and again at each start.

## Cause

One row of the text index's scan stood for a whole subject. Its removal collected every document before it deleted any, in one task of the engine loop.

## Fix

A split calls `RowEngine.shed`. The search engine then walks each segment once, on the split's own thread, and deletes the other half's documents as it goes. Only the key-value half is scanned and removed on the engine loop, in steps of 2,048 rows. The patrol's removal deletes while it visits, too.

## Cost

None.

## Test

`LargeSubjectTest.sheddingOneRemovesNoMoreInAStepThanWasScanned`.
