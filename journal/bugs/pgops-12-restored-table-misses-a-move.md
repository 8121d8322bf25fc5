# A table from before a move brought swept rows back

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

A guest's cart moved to Ann, who was erased. Its items were restored from an earlier dump, and showed as the guest's.

## Cause

Only a new partition was checked for parents that had gone and could have moved.

## Fix

The attach of a restored table runs the same check.

## Cost

Such a table is read once more.

## Test

`StartingOverTest.aTableThatIsRestoredFromBeforeAMoveIsRefused`.
