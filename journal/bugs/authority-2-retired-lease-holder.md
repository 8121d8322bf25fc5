# Retiring a store with a lease stopped every erasure (also agents-1)

## Found by

Two independent testers, of the core and of agents and leases.

## How it showed

After `store retire` of a store whose agent still ran, every erasure and look-up got 503, for ten minutes.

## Cause

The authority noted a lease for every barrier, even one that it answered with "unregistered" and no fences. The node ignored that
answer and asked again, so each new fence waited out a lease that nobody held.

## Fix

`Barriers` notes a lease only for a current incarnation. Earlier grants still run out. A node that hears "unregistered" stops at once,
and ends its engine's lease. An authority node that starts no longer assumes a lease for a store whose leases have run out.

At first that meant two minutes by the time of day, so a jump forward ended the wait early. Now the leader times the two minutes on its own monotonic clock, from when a majority has
applied the retirement, and commits the fact (`RetiredLeases`).

## Test

`LeasesTest.aRetiredHolderThatGoesOnAskingDelaysOnlyUntilItsLastLeaseEnds` and `restartedMembersDoNotWaitForAStoreThatWasRetiredLongAgo`,
and `MirrorTest.aRetiredStoreClosesAtOnceAndAsksNoMore`. `theyWaitForOneThatWasRetiredJustBeforeTheTimeOfDayJumped` covers the jump.

## Cost

If the authority restarts before a leader has run for those two minutes, as at the upgrade, erasures wait once more for the retired store's lease.
