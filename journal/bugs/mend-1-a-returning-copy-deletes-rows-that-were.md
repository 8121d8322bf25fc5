# A returning copy deletes rows that were given up

## Found by

An independent tester of repairs.

## How it showed

A copy that `--without` had named was rebuilt elsewhere, and deleted the last rows on its return.

## Cause

Shedding compared no lineage.

## Fix

See [the rule on deletions](../proof-before-deleting.md).

## Cost

The files stay until an operator deletes them.

## Test

`NodeMovesTest.aCopyIsKeptAndNamedUntilItsSuccessorHasItsRows`.
