# While one erasure waited out a dead lease holder, no read was answered

## Found by

An independent tester of the core.

## How it showed

A store with a 40 s lease died and one subject was erased. Look-ups of other subjects, and of shards, got 503 for 45 s.

## Cause

One figure stood for both "applied" and "every lease holder has it", and each read and change waited for the newest. The wait also gave
up after 5 s, before the default lease's 6.2 s, and blamed the authority's majority.

## Fix

`Disclosure` keeps two figures: the revision that a majority has applied, and the fence position that it vouches for. A read gets a view
that notes which fences it looks at, and waits for holders only that far. Of changes, only those that may tell of a fence wait for them.
That wait lasts 13 s, and its error names the holder.

## Test

`LeasesTest.aSilentHolderDelaysOnlyTheAnswersThatShowAFenceWhichItLacks`, `anErasureOutlastsADeadHoldersUsualLease` and
`anErasureThatCannotOutlastALeaseNamesItsHolder`.

## Cost

A new call between authority nodes, `AwaitVouched`, which an erasure makes alongside the old one. Its cost was not measured. A list that
includes the waiting erasure waits with it. For one lease after a majority restarts, a look-up of a subject that was ever erased waits for
silent holders too.
