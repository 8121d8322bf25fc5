# A MERGE with two updates took a stale write for a reopened subject

## Found by

A tester of the connectors.

## How it showed

One branch set the generation column, and the one that ran did not. A job of generation 1 put Ann's erased address into her new row.

## Cause

An `UPDATE OF` trigger tells a stated generation from an inherited one. For a `MERGE`, the server fires it for the columns of all branches.

## Fix

If the value is unchanged and the transaction has not carried it, the trigger reads the statement's text, or that of the prepared statement or SQL function.
A `MERGE` that sets the column in only some updates states no generation, and gets a warning that says what to change.

## Test

`ReopeningTest.aMergeWithSeveralUpdatesMustCarryIt`. The fix of pg7-8 has since made the rule stricter.

## Cost

Such a `MERGE` is refused even when the branch that runs states the right generation, unless `cenotaph.carry` came first. Only reopened subjects' updates pay for the look.

## What failed

Nothing that a trigger is given says which branch ran.
