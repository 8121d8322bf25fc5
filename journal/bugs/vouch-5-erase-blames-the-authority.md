# `erase` blamed a healthy authority

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

With every store down, the command said "no answer in time", though the erasure was in force.

## Cause

The client reported its last attempt, which its own deadline had cut short.

## Fix

It reports the last reason that a node gave.

## Cost

None.

## Test

`AuthorityClientTest.aCallThatTimesOutGivesTheLastReasonThatANodeGave`.
