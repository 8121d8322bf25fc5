# Exports failed beside a Redis with 300,000 keys

## Found by

An independent tester of the Redis connector, agents and leases.

## How it showed

With a million keys every export of the cluster got 503 after 15 s, and left the agent scanning.

## Cause

The export's probe asks for one row, and that limit was passed to `SCAN` as the number of keys to look at. One page was a whole pass. A sweep with a low limit was as slow.

## Fix

The stride starts at the limit and doubles to 500 keys, for pages and sweeps. A page ends after 100 steps, empty if need be.

## Test

`ListingTest.aPageOfALargeDatabaseIsBoundedAndASmallLimitDoesNotSlowThePass` and `aLowLimitDoesNotSlowASweepAndStillHolds`.

## Cost

A page can pass its limit by the rows of one step.
