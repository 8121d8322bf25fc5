# A repair that was cut short passed over a replica

## Found by

An independent tester of the operator's tools. Only the headline of the report survives, so it was shown again by a test, and not on real nodes.

## How it showed

A second repair kept the node's own data, though a replica held more.

## Cause

The first had already moved the data's marker far ahead, to where the new log was to start.

## Fix

Copies are ranked by their last record, which the lineage gives.

## Test

`RepairTest.aRepairThatWasCutShortDoesNotOutrankAReplicaThatHoldsMore`, with the mutant `cut-short-repair-outranks`.

## Cost

None.
