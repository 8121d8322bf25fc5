# An interrupted attach threw its back-fill away

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

With a child listed before its parent, the second attach wrote every row again.

## Cause

The remaining tables got new ids, so their notes seemed to be of other rules.

## Fix

A table keeps the id in its note.

## Cost

None.

## Test

`StartingOverTest.anAttachThatIsCutShortBetweenTwoTablesKeepsItsStamps`.
