# operator-7: after a restore, a wiped store that the backup did not know served empty

## Found by

An independent tester of the operator's tools.

## How it showed

A one-copy store was added after the authority's backup, and its disk was lost with the authority's. After the restore it was ready, had
none of its three confirmed rows, and an erasure said `nothing_found`.

## Cause

The recovered state took the store's next start for its first, at which any log passes.

## Fix

A recovery works out whether its state may lack commands: it does unless it is a disk that has every store's mark. If so, each copy
whose log is not on record may have run, and an empty log stays out until `accept-loss`. That covers a store which the backup knew but
had not seen start. A copy that kept running, or shows fences, is spared.
The disk that a sole copy may have had is written off, with no id, so erasures name it and do not say `nothing_found`.

## Test

`RecoveryEpochTest.anEmptyLogPassesForAStoresFirstOnlyIfNoStartCanHaveBeenLost`.

## Cost

A one-copy store that never took a write or saw an erasure, and that restarts during such a recovery, needs an `accept-loss` which
loses nothing. One that only never saw an erasure is listed with a disk that it may not have had.

## What failed

The first fix only kept the node out. The tester's script passed, but printed that the erasure still said `nothing_found`.
