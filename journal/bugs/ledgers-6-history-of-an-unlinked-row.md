# The history of a row with a null link was nobody's

## Found by

An independent tester of PostgreSQL.

## How it showed

After `ON DELETE SET NULL`, a trigger logged the customer's addresses with no subject, and they outlived her erasure.

## Cause

Any row with a null subject was nobody's.

## Fix

A trigger's row with no link gets the owners of the row that fired it.

## Cost

See [the rule for rows with no link](../postgres-unlinked-rows.md).

## Test

`UnlinkedRowsTest.aHistoryGetsTheOwnersOfARowWhoseLinkIsNull`
