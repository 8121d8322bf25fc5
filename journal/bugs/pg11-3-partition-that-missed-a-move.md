# A partition that missed a move gave wrong exports, and could outlive an erasure

## Found by
Reasoning about detached partitions. The tests were written with the fix.

## How it showed
A pot moved from Pat to Lee while its entries' partition was away. Sweeps already stopped at that disagreement, but exports went by the
stamps. So Pat's export had Lee's entries, and Lee's lacked them. If Lee was erased before the partition came back, the pot had gone, and the
entries showed as Pat's for good.

## Fix
An export fails on the same disagreement as a sweep. After any erasure, a table cannot become a partition while it shows rows whose parents
have gone and could have moved.

## What it leaves
Without event triggers, that `ATTACH PARTITION` succeeds, and the partition is a fault until those rows go. `cenotaph.rename` does not reach a
partition that is away, so its rows keep the old id.

## Test
`MovesTest.norIsEitherOwnerExported` and `itCannotComeBackOnceTheNewOwnerIsErased`.
