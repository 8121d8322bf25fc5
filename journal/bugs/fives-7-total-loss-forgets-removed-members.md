# A recovery from the archive forgot removed members

## Found by

A reading of the code, and then an independent tester of five members and recoveries.

## How it showed

After a total loss, `authority add` gave out a removed member's name again. An old bundle could also have made that node a member.

## Cause

`SurvivingMembers` was given only the running nodes' lists.

## Fix

It also takes the removals in the newest list of the disks, the backup and the archive.

## Cost

None.

## Test

`SurvivingMembersTest.aRemovalThatOnlyTheArchiveHasStands`.
