# fives-5: after an interrupted `authority remove`, `up` failed

## Found by

An independent tester of five members, recoveries and changes of members.

## How it showed

`up` stopped every node, and said to repeat the removal, which needs a running authority.

## Cause

The removed member was still in the files, and `up` took its exit for a failed start.

## Fix

`up` does not wait for a member whose `removals.json` shows its own removal. It names the command that takes the node out of the files. A host that has no other node still fails.

## Cost

None.

## Test

`LocalClusterTest.aRemovedMemberThatIsStillInTheFilesStopsNoOther`.
