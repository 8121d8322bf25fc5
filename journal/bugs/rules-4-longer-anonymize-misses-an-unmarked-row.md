# A longer `anonymize` missed a shared row that had no mark

## Found by

A developer who tried a lead that the fixes for 0.5.0 had left.

## How it showed

Ann left a joint pot, which then got its first `anonymize`. The attach that added its title, "Ann and Bo", went through.

## Cause

A row that loses an owner while its table clears no column gets no mark, and a longer list went by marks.

## Fix

As for a first list, `attach` refuses while an unmarked row that may have lost an owner has a value in a new column.

## Cost

After any erasure, the team must clear those values or accept the table.

## Test

`WiderRulesTest.norDoesALongerListIfTheRowLostItsOwnerBeforeTheFirst`
