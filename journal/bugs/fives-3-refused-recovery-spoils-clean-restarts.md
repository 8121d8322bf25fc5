# fives-3: after a refused `recover`, a clean restart counted as a crash

## Found by

An independent tester of five members, recoveries and changes of members.

## How it showed

`recover` was refused because the other members served. Later a minority died, and a survivor was stopped cleanly and started. The authority never served again.

## Cause

A member that a recovery finds running must wait at its next start, so it leaves and keeps no parting. Nothing ever ended that state.

## Fix

The gate notes which member began the recovery. It forgets that once the member has started again and caught up, or has been removed.

## Cost

None.

## What failed, and what is left

While the recovering member stays down, a clean stop of another still counts as a crash. The recovery needs that.

## Test

`StartupGateTest.aRecoveryIsAwaitedOnlyUntilItsMemberHasReturnedWithoutOne`.
