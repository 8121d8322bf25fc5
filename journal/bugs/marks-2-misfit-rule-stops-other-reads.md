# One table's misfit rule made reads of other tables fail

## Found by

An independent tester of the fixes for 0.5.0. No release has it.

## How it showed

After an erasure, reads of shared rows got `40001` while the fault stood.

## Cause

The sweep's gate stopped unsharing for a misfit of any table.

## Fix

Unsharing passes over the tables whose own rules do not fit, and goes on in the others. Their stamps still lead to their rows later.
A read of such a table's own shared row must go on failing, since the row cannot be cleared and has the erased values.

## Test

`DriftTest.ownersGoOnLeavingSharedRowsWhileAnotherTablesRuleDoesNotFit`.

`andDoSoIfThatTableHasSharedRowsToo`, in the same class, has the misfit in a table with shared rows.
