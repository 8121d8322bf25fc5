# A stopped shard kept its first reason

## Found by

An independent tester of the stores' copies.

## How it showed

`shards` said that a node did not answer, long after it had started.

## Cause

A reason was reported only while the shard had none.

## Fix

A copy reports each new reason once it has held for 3 s. The runbook's first step no longer promises that the shard goes on.

## Test

`StoppedShardTest.aStoppedShardGivesTheReasonThatHoldsNow`. The tester's script passes.

## Cost

None.
