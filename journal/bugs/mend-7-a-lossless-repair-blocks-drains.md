# A lossless repair blocks drains

## Found by

An independent tester of repairs.

## How it showed

An older backup was set aside, and the node could not shed it.

## Cause

A backup kept no lineage, so one of an earlier epoch looked given up.

## Fix

Each backup has its `lineage.json`.

## Cost

None.

## Test

`RepairTest.aRepairThatGivesUpNothingSetsNoBackupAside`.
