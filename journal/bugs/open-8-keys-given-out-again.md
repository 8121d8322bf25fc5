# After a restore, sequences gave their keys out again

## Found by

A review of the limits that the manual and the journal admitted.

## How it showed

An erased subject's late write under such a key became the next holder's row. The manual told the operator to advance the sequences.

## Cause

Nothing outside the database knew how far they had got.

## Fix

`KnownKeys` notes that on the agent's disk each second, and advances a sequence that has gone back before the database opens. It adds a
margin for the keys that it may not have seen. A rename can [no longer](pgapp-7-rename-escapes-a-hold.md) miss a detached partition.

## Cost

The agent writes one small file a second while keys are given out. A sequence that the team has reset is advanced too, the next time that an
agent opens the closed database.

## A trigger's copy of a blanked column

A sweep blanks with the team's triggers off, so a `tsvector` of a name kept that name. `BlankCheck` now refuses the rule until such a column is listed. It knows
`tsvector_update_trigger` and direct assignments in a trigger's text. A copy by way of a variable is not found, like one that an app makes.

## Test

`GoingBackTest.noKeyIsGivenOutAgain` and `DriftTest.aTriggersCopyOfABlankedColumnMustBeBlankedToo`.
