# links-9: a replica that is cut off from an only copy raises no alert

An independent tester of cut links and full disks found it. After 60 s the replica served an old value and was ready, with no alert.

## Cause

`Replica.obstacle` counted silence only if the primary had three copies, since an only copy may simply be down.

## Fix

A replica that is not following asks the authority's members each second whether its primary serves (`PrimaryLookout`). If so, ten seconds of silence raise `not_following`, as with three copies.

## Cost

Such a replica is no longer ready. A member of 0.4.0 gives no answer, and so no alert.

## Test

`ReplicaTest.itSaysSoWhenItIsCutOffFromAnOnlyCopyThatServes`, which gained a scripted authority.
