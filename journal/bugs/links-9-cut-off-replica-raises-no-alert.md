# links-9: a replica that is cut off from an only copy raises no alert

## Who found it

An independent tester of cut links and full disks. This bug is open.

## What was seen

After 60 s the replica served an old value and was ready, with no alert. Only `cenotaph_replica_following` fell to 0.

## Cause

`Replica.obstacle` counts silence only if the primary has three copies, since an only copy may simply be down. The authority could tell the two apart.

## Test

`ReplicaTest.itSaysSoWhenItIsCutOffFromAnOnlyCopyThatServes` is expected to fail. Its scripted map only names the primary, so a fix
that has the authority say more must add that to the map.
