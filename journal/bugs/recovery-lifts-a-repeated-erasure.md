# A second recovery lifted an erasure that was made after the first (also ops3-1 and ops3-2)

## Found by

Two independent testers, each of whom tried to break the previous fix.

## How it showed

A subject was erased and reopened. The authority was restored from an older backup while her store was out of reach, and erased her
again. When the store returned, a plain `recover` made her live, and her erasure showed as complete. A reopening that only Redis
held did the same.

## Cause

The two erasures hash alike, so the store's log looked like a continuation, and nothing was overruled. Only overruled logs were
searched for erasures that a reopening would undo, and external stores were merged after that search.

## Fix

`LateReopenings` judges each reopening that another source adds after one of the state's own tombstones. It [stands](ops8-3-recovery-lifts-an-erasure-on-old-disks.md) if it is dated
later, or if a node that has the reopening had confirmed the tombstone, since
a node that is ahead confirms nothing. The subject is erased again if that was asked for after the last recovery, the marks show the
disks to be whole, and the source cannot be continuing them. In every other case the recovery is refused until the operator rules, so
nothing is served on a guess.

## Test

`LateReopeningsTest`, and in `RebuildTest` `aMissedStoresReopeningLiftsNoErasureThatFollowedTheRecovery`,
`norDoesOneThatOnlyAnExternalStoreHas` and `theOperatorDecidesIfNothingShowsWhichCameLater`.

## Cost

In the doubtful cases the authority stays down until the command is run again with `--spare` or `--erase-doubtful`.

## What failed

Always erasing again would destroy a returned customer's rows when disks had been put back.

The first fix held the subject in the doubtful case, which served her rows until the lift. It looked only at tombstones made since the
last recovery, on the current disks, and so missed a repeated request, a further recovery, a restore, and disks that were put back
(ops3-1). It also took the marks of other stores as proof against Redis, which keeps none, and erased a returned customer (ops3-2).

A store's mark does not tell which history its fences are from. By the code, a store that returns takes the recovered authority's mark
even while it is diverged.
