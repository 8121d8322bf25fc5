# seats-2: a clean stop counted as a crash if a joining node started just then

## Found by

A developer who repeated `SeatingTest` under load.

## How it showed

With one of three members dead, a survivor restarted cleanly as the newcomer started. It got no floor, and the group had no leader. That happened in two runs of three.

## Cause

An heir must drop a parting whose sender may have started again. It dropped one after any node's start, and after any new member list.

## Fix

The heir notes when each member last started, and looks only at the sender's start. A parting also outlives the next list if that has the same members, as when a joining node is announced.

## Cost

None.

## What failed, and what is left

A parting cannot outlive a change of the members themselves. Two of four can admit a start without the heir, which would then hold a stale parting. For a time `SeatingTest` avoided the bug by waiting for the newcomer's poll. That wait is gone.

## Test

`StartupGateTest.aPartingIsKeptThoughAnotherNodeStartsMeanwhile` and `aPartingOutlivesTheAnnouncementOfAJoinerUnlessAListWasMissed`.
