# The upgrade left an earlier release's copies under complete erasures

## Found by

An independent tester of PostgreSQL.

## How it showed

The new agent reported a trigger. The erasure stayed complete, and the fault ended when the trigger was changed.

## Cause

The fault did not say that the store may hold erased rows, and went by the present code alone.

## Fix

It withdraws confirmations, and stands until the column is listed, accepted or dropped.

## Cost

See [the rule for triggers](../postgres-trigger-rule.md).

## Test

`CopiedValuesTest.aCopyWithdrawsConfirmationsAndOutlastsItsTrigger`
