# The upgrade waited for readers of tables with `anonymize`

## Found by

An independent tester of PostgreSQL.

## How it showed

Erasures stayed partial until a long report had ended.

## Cause

Any change of a table's fence took the strongest lock.

## Fix

A fence that lacks only functions and triggers is extended, which waits for no reader.

## Cost

See [the rule for rows with no link](../postgres-unlinked-rows.md).

## Test

`SameFormatTest`
