# The sweep saved the erased name as a former slug

## Found by

An independent tester of PostgreSQL.

## How it showed

A trigger put `OLD.slug` into another column while the sweep cleared the name.

## Cause

An unlisted copy that was made anew counted as a column that stays.

## Fix

Both columns must be listed or accepted.

## Cost

See [the rule for triggers](../postgres-trigger-rule.md).

## Test

`TriggerRuleTest`
