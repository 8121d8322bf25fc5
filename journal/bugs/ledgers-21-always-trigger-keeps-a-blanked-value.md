# An `ENABLE ALWAYS` trigger kept a blanked name

## Found by

An independent tester of PostgreSQL.

## How it showed

The trigger put the name into another column of a row that is kept for five years.

## Cause

The replica role does not silence such a trigger, and nothing checked it.

## Fix

The other column must be blanked or accepted.

## Cost

See [the rule for triggers](../postgres-trigger-rule.md).

## Test

`TriggerRuleTest` and `OutcomesTest.aTriggersCopiesOfABlankedColumnMustBeBlankedTooAndNoNewOneIsMade`
