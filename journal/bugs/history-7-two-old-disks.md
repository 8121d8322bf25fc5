# Two copies on old disks served without confirmed writes

## Found by

An independent tester who checked recorded histories.

## How it showed

One copy was down, and the other two were put back to disks from before 20 confirmed writes. The shard served 0 of the 20 rows, with no alert.

## Cause

A takeover was content once both restarted members of a pair had shown their logs' ids. Two old disks agree with each other.

## Fix

The primary has the authority record its epoch and committed offset every second (`CommitMarks`). Each copy brings the record of its own last lead to
a takeover, and no log that ranks lower may win.

A tester of the core then showed that a clean stop recorded nothing (core2-6), so it now does.

After a crash, two disks that are put back by less than that second still go unnoticed, for the reason in known-15.

## Test

`StoppedShardTest.twoDisksThatArePutBackTogetherStopTheShard`, with the mutant `old-disks-win`, and `aPrimaryThatStopsCleanlyHasItsLastWriteRecorded`. The tester's script passes.

## Cost

One Raft commit a second for each busy shard of three copies, at most 20 a second for a store. Speed not measured.
