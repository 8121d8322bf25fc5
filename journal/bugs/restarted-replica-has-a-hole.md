# A restarted replica served later rows without earlier ones

## Found by

An independent tester of the connectors and clients. Only the script's name survives.

## How it showed

On real nodes of 0.2.0: a subject was erased, reopened and given five rows, and another subject got one. The replica was backed up, and both nodes
were killed. Started alone, the replica served the later row and none of the five.

## Cause

The backup flushed the engine without a checkpoint. The start redid the sweep, which took the new rows too, and only the primary's log could bring
those back.

## Fix

That of known-5: a replica that may have served more than its checkpoint waits for its primary. A replica's backup also takes a checkpoint. The same
run now serves all six rows.

## Test

`ReplicaTest.afterACrashItServesNothingOlderThanItHasServed`, with the mutant `replica-serves-the-past`.

## Cost

See known-5.

## What failed

A first try without the backup showed only an older state, with no hole.
