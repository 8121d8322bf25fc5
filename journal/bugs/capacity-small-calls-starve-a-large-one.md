# An app's own small calls starved its large ones

## Found by

`AdmissionTest.callersThatNeverReadStarveNoOne`, which failed twice on a busy machine.

## How it showed

Beside a crowd of its token's short calls, a body of 100,000 bytes got 429 after 8 s.

## Cause

A token's small calls may hold ten sixteenths of a pool, and a large one starts only while the token holds under six. A steady
stream of small ones never let that happen. On a quiet machine the crowd was over in time.

## Fix

A large call that has waited a second, and whose token has no other large call under way, takes the next room that its small calls
give back.

## Test

`ResourcePoolTest.anOwnersSmallCallsDoNotStarveItsLargeOne`.

## Cost

One token can hold one large call beside its full share of small ones.

## What failed

We put the first failure down to the load, and moved on.
