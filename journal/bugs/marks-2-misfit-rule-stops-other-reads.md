# One table's misfit rule made reads of other tables fail

## Found by

An independent tester of the fixes for 0.5.0. No release has it.

## How it showed

After an erasure, reads of shared rows got `40001` while the fault stood.

## Cause

The sweep's gate stopped unsharing for a misfit of any table.

## Fix

Unsharing's gate checks only the tables that it changes. A misfit in one of those still stops it for them all.

## Test

`DriftTest.ownersGoOnLeavingSharedRowsWhileAnotherTablesRuleDoesNotFit`.

`andDoSoIfThatTableHasSharedRowsToo`, in the same class, shows the `40001` that remains, and is expected to fail.
