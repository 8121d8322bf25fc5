# `attach` missed seven plain copies

## Found by

An independent tester of PostgreSQL.

## How it showed

Seven ordinary triggers copied a listed column, and each copy outlived the erasure.

## Cause

The check knew one form of assignment and three kinds of type.

## Fix

Whatever such a trigger writes must be listed or accepted.

## Cost

See [the rule for triggers](../postgres-trigger-rule.md).

## Test

`TriggerRuleTest` and `marked_values`
