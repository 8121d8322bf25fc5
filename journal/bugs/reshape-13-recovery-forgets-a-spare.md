# A recovery forgot a spare node, and revived a drained one

## Found by

An independent tester of moves and splits.

## How it showed

The spare could be given no copy, and the drained node was listed as down.

## Cause

A recovery rebuilt the places of copies, but not the roster.

## Fix

It adds the nodes that `node.json` has. It removes an empty node that the file lacks, if the file has one with a higher number.

## Cost

A removed node with the highest number stays listed until it is drained again, since the file might merely be old.

## Test

`ForgottenLayoutTest.aSpareNodeIsListedAndADrainedOneIsNot`.
