# brk5-3: a repair was refused while the authority was down

## Found by

An independent tester who tried to break the fixes of replicas, purges and the recovery. A second reader checked the argument that no fix exists.

## How it showed

`accept-loss` exited with 4 while the authority was down, and changed nothing. The manual said that it works then.

## Cause

A repair must not pass over a copy that holds more, as [it once did](operator-6-repair-skips-later-replica.md), so it asked the authority
which replicas there are. It did so even if the node had been in touch with the authority since it lost its log.

## Fix

An only copy that has lost its log feeds no replica, so any list from after the loss is complete. `KnownReplicas` fetches one at once, and the repair
goes by it if the authority is silent.

No fix is possible for a node that has not heard from the authority since the loss. To that node, a cluster that gained a replica while it was down
looks the same as one that did not, and the repair must wait in the first and not in the second. A shard with three copies needs the authority to record its loss, and to grant the epoch in which it leads.
In both cases an earlier repair would gain nothing, since a repaired copy is a new incarnation, which serves only once the authority has answered it.

A replica that crashed under writes, and started while the authority was down, counted as silent. What it had received had to pass its gate before it was offered, and the gate
waits for the authority. After two seconds it now offers a snapshot that takes those frames, less the records that its own fences cover. The repaired node sweeps any later erasure.

## Test

`RepairWithoutAuthorityTest`. The tester's script, changed to start the replica before the authority goes down, failed before the fix. It now keeps all 30 rows.
`ReplicaTest.andDoesSoWhileTheAuthorityIsDown` has the crashed replica. `RepairWithoutAuthorityTest.itWorksThoughTheAuthorityHasNotAnsweredSince` and, for three copies,
`StoppedShardTest.aRepairWorksWhileTheAuthorityIsDown` are expected to fail.

## Cost

A repair without the authority first waits 10 s for it.

## What failed

This file first called any fix impossible. That argument covers only a node that was down when the authority last served.
