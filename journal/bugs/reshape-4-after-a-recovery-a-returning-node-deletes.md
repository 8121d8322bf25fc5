# After a recovery a returning node deletes the only copy

## Found by

An independent tester of splits and moves.

## How it showed

The authority was restored to before a shard moved back, and the node obeyed the old ruling.

## Cause

The ruling was the only condition.

## Fix

See [the rule on deletions](../proof-before-deleting.md).

## Cost

The shard still needs another recovery or a repair before it serves.

## Test

`NodeMovesTest.aCopyIsKeptAndNamedUntilItsSuccessorHasItsRows`.
