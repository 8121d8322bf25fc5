# A search purge passed over a file that Lucene had failed to delete

## Found by

Reading Lucene 9.12.3's `FSDirectory` against what the purge assumes of it.

## How it showed

With an old segment's file made undeletable, the purge ended and the erased words were still on disk.

## Cause

`FSDirectory` swallows a failed delete, keeps the name to try again, and leaves it out of `listAll`. The purge trusted that listing. Only small files were affected, because large ones are renamed and freed by our own code.

## Fix

The purge also asks for `getPendingDeletions`, which tries them again, and fails while any is left. It is retried like any failed purge. The RocksDB engines, the append log and the blob packs do not share the mistake: they list the folder themselves, or delete with calls that throw.

## Test

`SearchEngineTest.aPurgeFailsWhileAnOldFileCannotBeDeleted`, and the mutant `purge-misses-an-undeleted-file`.
