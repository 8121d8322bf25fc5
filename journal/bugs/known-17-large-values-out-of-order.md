# Values over 1 MiB could apply out of order

## Found by

It was a caveat in the manual. The replica's part of known-17 is with known-5.

## How it showed

A later write or delete of a blob could be overtaken by an earlier large value.

## Cause

Each large value left on a call of its own, beside the stream of small writes.

## Fix

`WriteOrder` keeps a line for each subject of a blob store. A large value leaves once the earlier writes have ended, and later ones wait for it. A
write that has waited past its deadline behind an unanswered one ends as `Unreachable`, unsent.

## Test

`ReadsAndBlobsTest.largeAndSmallWritesOfOneSubjectArriveInTheOrderSent` and `aLargeWriteHoldsUpOnlyItsSubjectAndOnlyUntilTheDeadline`, with the mutant
`large-writes-overtake`. Not run on real nodes.

## Cost

One client's large writes to one subject no longer overlap. Speed not measured.
