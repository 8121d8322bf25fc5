# A woken primary audited an accepted write as refused, and a refused one twice

## Found by

An independent tester of the core.

## How it showed

A primary was paused, and the client sent a write again to its successor. On waking, the old primary audited a second refusal in 2 of 2 runs.
In 1 of 2 it audited as refused a write that had been accepted before the erasure.

## Cause

An acceptance needs a follower, and so does a read. A refusal needed only the authority, so a replaced primary still made them.

## Fix

The gate asks the store to confirm that it is in charge before it audits a batch's refusals, `Unverified` ones included. A primary confirms as it does for a read.
If it cannot, the writes get `NOT_PRIMARY` and leave no event. An only copy, and an external store, confirm at once.

A refusal that a true primary audited, and whose answer was lost, is [still judged again](known-34-bench-excuses-refusals.md).

## Test

`GateTest.auditsARefusalOnlyOnceTheStoreIsKnownToBeInCharge` and `ConfirmedReadsTest.aPrimaryThatNoFollowerConfirmsRefusesNothing`.

## Cost

With three copies, a batch's refusals wait for one round trip to a follower. Accepted writes wait for nothing new. A primary that is cut off from its followers as well as the authority answers 421, where it answered 503.
