# quorum-3: a leader needed 15 s to stop while the others were silent

## Found by

An independent tester of deployments.

## How it showed

With the other two members paused, seven stops took 14.4 to 15.7 s. A kill at 15 s turns a clean stop into a crash.

## Cause

Ratis waits 3 s for each connection to end, has two to each member, and the two groups closed in turn.

## Fix

The groups close together. Each ends its connections on an interrupted thread, for which Ratis does not wait. Three such stops then took 4.5 to 5.5 s on a busy machine.

## Cost

None.

## Test

`AuthorityFaultsTest.aLeaderStopsInTimeWhileTheOthersAreSilent`.
