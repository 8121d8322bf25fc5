# Writes stalled on the members' disks, and nothing said so

## Found by

An independent tester of the fix of [open-4](open-4-a-disk-goes-back-with-its-spool.md), which caused it.

## How it showed

Every sync of two of three members hung for 45 s. No write was confirmed, while `cenotaph status` exited with 0 and no alert stood.

## Cause

A write now waits for the members' sync. Barriers still passed, so nothing saw an outage.

## Fix

A copy whose commit has waited 10 s for that sync gives the reason in its calls to the members. Those need no disk. Health then shows the copy as not serving, and raises its alerts until a majority has synced.

## Cost

None. The copy's `/readyz` stays 200, since it still serves reads. The alert `shard_out` overstates the case for that reason.

## Test

`LogMarksTest.theAuthorityIsToldWhileItsDisksHoldUpWrites`.
