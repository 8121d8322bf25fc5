# A trigger's copy of a blanked column survived

## Found by

A review of the caveats in the manual of release 0.4.0.

## How it showed

A `tsvector` of the name stayed in a blanked row. The manual told teams to list it.

## Cause

`blank` runs with the team's triggers off.

## Fix

The sweep first tries the update twice with triggers on, and undoes it. Each column that they changed gets that value, unless it
would gain an erased one.

## Cost

Two more updates for each blanked row of a table with a `BEFORE UPDATE` trigger. A trigger that refuses the update shows no
copies.

## What else was considered

Leaving the triggers on would let one keep the old name in a list of former names, or block the erasure.

`BlankCheck` also refuses a rule that leaves out a column which a trigger's text fills in. Keeping only one of the two was considered, and
either choice leaves erased values. The trial sees nothing of a trigger that runs only for inserts or that refuses the update, nor of a row that
0.4.0 has blanked. The text shows nothing of a copy by way of a variable or another function.

## Test

`OutcomesTest.aTriggersCopyOfABlankedColumnGoesAndNoNewOneIsMade`
