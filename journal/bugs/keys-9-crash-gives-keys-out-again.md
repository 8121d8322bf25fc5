# With asynchronous commits, a crash gave keys out again

## Found by

An independent tester of the failover fixes, before their release.

## How it showed

An app had `synchronous_commit = off`. After a crash Bob got the key of Ann's lost order, and her late write was in his export.

## Cause

The agent looked for signs of a loss: a new timeline, a loaded dump, a lower sequence or a lower counter. A crash need leave none.

## Fix

It now needs proof that nothing was lost. Each start of the server gets a row in the unlogged table `cenotaph.run`, and the authority records that row before any lease. A crash, a promotion and a base backup empty the table,
and a cold copy lacks the newest row. If the row is missing, the agent skips keys. This replaces the counter of [keys-2](keys-2-base-backup-skips-no-key.md).

A lease could also outlast a backend's crash, so apps would have used the keys before the agent came. A lease now counts only while that table is not empty.

## Cost

Every crash skips at least 1,000 keys, and refuses those that apps had fetched in blocks. Planning a statement asks for one more file size, which was not measured.

## Test

`FailoverTest.aCrashThatLosesUnflushedCommitsGivesNoKeyOutAgain` was an expected failure. See also `aLeaseDoesNotOutlastABackendsCrash` and `anAppThatSuppliesItsOwnKeysGoesOnAfterEachCrash`.
