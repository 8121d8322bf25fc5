# An emptied engine folder serves no rows

## Found by

An independent tester of the store nodes' core.

## How it showed

The node named an inner folder, the operator emptied it, and the node served 0 of 20 rows.

## Cause

Engines made a new database in an empty folder, under a checkpoint that said the log was applied.

## Fix

With a checkpoint or a journal, an engine opens only if its root file is there. The check comes first, or a second start would find the new database. The message names the whole data folder.

## Cost

None.

## What failed or is left

An inner folder that is replaced by an older one of its own is still not noticed.

## Test

`DamagedRowsTest.anEmptiedEngineFolderIsNoEmptyStore`.
