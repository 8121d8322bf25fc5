# tally-1: stores that joined while the only store was down witnessed an erasure in vain

## Found by

An independent tester of recorded histories.

## How it showed

The only store died, the authority's folders were copied, and two stores were added. An erasure got 202. With the copies put back, the first store served the subject.

## Cause

The old disks know only the first store, and a set with one store was asked for no witness.

## Fix

That of [open-2](open-2-few-witnesses.md). The erasure gets 503 until the first store returns or is retired.

## Cost

As in open-2.

## Test

`WitnessesTest.noErasureIsAcknowledgedWhileTheOnlyStoreIsDown`. The tester's script passes.
