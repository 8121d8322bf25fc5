# A copy through a variable, or on one partition, stayed

## Found by

An independent tester of PostgreSQL.

## How it showed

Both copies showed after a complete erasure. This was also the known limit L14.

## Cause

The check followed no variable, and read only the root table's triggers.

## Fix

The rule follows no value at all, covers partitions, and refuses code that it cannot read.

## Cost

See [the rule for triggers](../postgres-trigger-rule.md).

## Test

`TriggerRuleTest` and `marked_values`
