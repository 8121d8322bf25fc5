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

## Test

`OutcomesTest.aTriggersCopyOfABlankedColumnGoesAndNoNewOneIsMade`
