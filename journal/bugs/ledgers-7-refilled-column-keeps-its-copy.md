# A refilled column's copy kept the name

## Found by

An independent tester of PostgreSQL.

## How it showed

A trigger filled a cleared name in through a function, and indexed it. A search found the anonymized row.

## Cause

The judge nulled the refilled column after the trigger had used it.

## Fix

The copy must be listed or accepted.

## Cost

See [the rule for triggers](../postgres-trigger-rule.md).

## Test

`TriggerRuleTest` and `CopiedValuesTest.aListedCopyStaysEmptyThoughItsSourceIsFilledInAgain`
