# operator-10: a recovery removed the expiry of holds that requests waited for

## Found by

An independent tester of the operator's tools.

## How it showed

After a recovery that lost nothing, and `hold confirm`, the hold never expired, so the erasure never started.

## Cause

It was deliberate, in case the request's cancellation had been lost. But no hold expires before `hold confirm`, by which the operator
says that the requests are right.

## Fix

The expiry stays. Holds that an earlier recovery changed have a `hold_expiry_removed` event with the old expiry, and the changelog
says to look for those.

## Test

`RebuildTest.aHoldThatARequestWaitsForExpiresOnceTheHoldsAreConfirmed`. `TokensTest` expected the expiry to go, and now expects it to stay.
The first fails under the mutant `recovery-ends-expiries`.

## Cost

None.
