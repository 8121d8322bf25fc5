# A corrected file was pointed at the wrong file's batch

## Found by

An independent tester of the web console.

## How it showed

Approving the batch that the results linked to erased the name that had been removed.

## Cause

A repeated request stays in its first batch, and no screen said so.

## Fix

The preview names the batch in which the subject waits. The dialog and the results say how many others that batch erases, and to cancel it first. `erase` does the same.

## Cost

One call for each of up to five batches.

## What was rejected or went wrong

A new batch for the corrected file would not help, since the first would still erase the removed name after its grace period. Refusing the file would refuse any two lists that overlap.

## Test

`ConsoleBrakesTest.aCorrectedFileIsToldThatItsBatchAlsoErasesTheRemovedName`
