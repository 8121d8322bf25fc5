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
and ends its engine's lease. An authority node that starts no longer assumes a lease for a store that was retired over two minutes before.

## Test

`LeasesTest.aRetiredHolderThatGoesOnAskingDelaysOnlyUntilItsLastLeaseEnds` and `restartedMembersDoNotWaitForAStoreThatWasRetiredLongAgo`,
and `MirrorTest.aRetiredStoreClosesAtOnceAndAsksNoMore`. `theyWaitForOneThatWasRetiredJustBeforeTheTimeOfDayJumped` is expected to fail, for the case below.

## Cost

The two minutes are read from the time of day. If that jumps forward just after a retirement, and a majority restarts, a retired store
that is cut off can serve until its lease ends, without a fence that was acknowledged meanwhile.
