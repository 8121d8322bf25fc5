# A trigger's copy in another person's row stayed

## Found by

An independent tester of PostgreSQL.

## How it showed

A trigger put the sender's IBAN into the receiver's inbox, where it outlived her erasure.

## Cause

The check looked only at the trigger's own row.

## Fix

The rule covers writes to every personal table.

## Cost

See [the rule for triggers](../postgres-trigger-rule.md).

## Test

`TriggerRuleTest`
