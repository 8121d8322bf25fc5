# The agent put a restarted sequence back at its end

## Found by

A developer, by reading.

## How it showed

A sequence that had nearly run out was restarted below zero. After a restart of the server, the agent advanced it to where it had been.

## Cause

Any sequence below its highest known value counted as restored.

## Fix

One that has gone back by more than half of its maximum counts as begun again.

## Cost

A restore that takes a sequence back so far skips only the usual margin.

## Test

`FailoverTest.aSequenceThatHasRunOutMayBeginAgainBelowZero` failed without the fix.
