# wires-2: the patrol deletes a reopened subject's new Redis keys that another client wrote

## Who found it

An independent tester of the libraries and the Redis connector. This bug is open.

## What was seen

Ann was erased, reopened and held. A plain client set `user:ann:cart`. Her export lacked it, the patrol deleted it, and her old erasure gained a lapse.

## Cause

A key with no stamp counts as generation 1.

## What failed

Counting it as the current generation was considered and not built. A restored or stale key of the erased generation would then stay for good. Such keys need an operator's answer of old or new, as a service's rows do.

## Test

`FenceTest.aKeyThatAnotherClientWroteAfterAReopeningIsNotTakenForAnErasedOne` is expected to fail.
