# One dead store stopped the others after a clean restart

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

One member and the only node of a small store were dead, and another member was restarted cleanly. Nothing served until `hold confirm`, though three of four store nodes ran.

## Cause

The fix of open-2 demanded vouchers from two stores whenever only one other member was cleared.

## Fix

A member that resumes from its own parting, and makes a majority with cleared members, needs only more than half of the nodes. After a restart of the whole authority the wait stays, since [the dead store may be the only witness](open-2-few-witnesses.md).

## Cost

None.

## Test

`WitnessesTest.oneDeadStoreDoesNotStopAMemberThatResumesBesideARunningOne`.
