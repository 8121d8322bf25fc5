# Thousands of failing erasures delayed a healthy one by half a minute

## Found by

An independent tester who tried to break the fix of [known-19](known-19-failing-erasures-stall-others.md).

## How it showed

An app's trigger made 8,000 PostgreSQL erasures fail. Three healthy ones then took 32 to 38 s, and 24 to 30 s on 0.2.0.

## Cause

A failing call is halved until each subject fails alone, which is 511 calls for a pass of 256. The lane for the newest erasures did
that too, and new ones waited for it. A huge subject also went behind every failing one that was due, after each of its chunks.

## Fix

Halves are tried newest first, and the newest lane ends its pass at the tenth failure. What it has not tried joins the exceptions.
There, those that have not failed have a line of their own, and take turns with four failing ones at a time.

## Test

`SagaTest.aNewErasureDoesNotShareItsPassWithFailingOnes` (1,085 failed calls before the fix) and
`norDoesAHugeOneWaitForEveryFailingOneBetweenItsChunks`. Both fail without it.

## Cost

A healthy subject that arrives in one batch with two failing ones may be swept by a second pass. One that arrives amid thousands
still waits for their first tries, since only trying tells them apart.

## What failed

The marked test allowed 20 failed calls, which no fix could meet: the first 32 fences arrive ahead of the rest, and cost 66 calls
before the node knows of the healthy one. Its limit is now 100. My first test of the huge subject passed on the old code, because
the failing ones were not due when it came.
