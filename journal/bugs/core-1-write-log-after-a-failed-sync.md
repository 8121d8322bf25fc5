# The write log trusted frames whose sync had failed

## Found by

An independent tester of the core. Only the headline of the report survives, so it was shown again by a test, and not on real nodes. This is the write
log's part of core-1.

## How it showed

A sync fails and the node restarts. It reads the frames back from the page cache, and confirms later writes behind them. After a reboot the log ends
at the hole.

## Cause

After a failed sync, Linux marks the pages clean. The sync at the start did not write them.

## Fix

A start writes the frames of the last sync again before it syncs, with `Disk.File.rewrite`.

Side files need nothing, by reading the code: each is synced before its frame is written, a failure stops the node, and a start deletes those beyond
the log's end.

## Test

`WriteLogTest.aStartWritesTheFramesOfTheLastSyncAgain`, with the mutant `log-trusts-the-page-cache`. It watches the writes. No real disk was made to
fail.

## Cost

One sync's worth of writing at each start.
