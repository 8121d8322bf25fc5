# Two retirements at once retired the last store

## Found by

An independent tester of the erasure core.

## How it showed

Both of two stores were retired at the same moment. Both calls got 200, and every later erasure was complete at once.

## Cause

The route checked before it sent the command. The checks between a primary and its replicas were alike, and so was that of a write-off against the last copy in sync.

## Fix

`RegistryRules` judges retirements and new replicas in the state machine, and `CopyLedger` write-offs. Commands of older formats replay unchecked, as they were first applied.

## Test

`RetirementTest` and `ShardMapTest.twoWriteOffsAtOnceLeaveACopyInSync`.

## Cost

A registration records its primary, in the fence group's format 3.
