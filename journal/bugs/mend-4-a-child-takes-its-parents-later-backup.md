# A child takes its parent's later backup

## Found by

An independent tester of repairs.

## How it showed

It kept the other half's erased rows past a complete erasure.

## Cause

A backup did not say whose it was.

## Fix

A backup has its copy's `owner.json`, and a node refuses to start beside one that cannot hold its shard's subjects.

## Cost

Backups of 0.4.0 are not checked.

## Test

`NodeSplitTest.aChildRefusesABackupThatItsParentTookAfterTheSplit`.
