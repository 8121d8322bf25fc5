# An export gave a co-owner's column through its copy

## Found by

An independent tester of PostgreSQL.

## How it showed

The receiver's export had the sender's IBAN in a search column.

## Cause

An export left out only generated copies.

## Fix

A copy must be listed under its source's owner. The server's search column is left out as a generated one is.

## Cost

See [the rule for triggers](../postgres-trigger-rule.md).

## Test

`CopiedValuesTest.anExportLeavesOutASearchColumnWithAnotherOwnersWords`
