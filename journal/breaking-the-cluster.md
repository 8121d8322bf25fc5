# Trying to break moves, splits and recoveries

## Problem

The rebuilt write path, moves, changes of members, leases, the archive and the hubs had been tested only from the inside, by tests written with them.
Splits, brakes and buckets were newer still. This check started from the manual, and used small clusters of real processes.

The machine had 32 cores and load averages of 40 to 210. So only answers were judged, and no promise about time.

## What was checked

| The manual promises | Check |
|---|---|
| No write is accepted, and no row is shown, after an erasure is acknowledged. | Recorded history |
| No confirmed write is lost, doubled or reordered, through resends, takeovers, moves and splits. That includes `POST /v1/writes`. | Recorded history |
| A read, a shared read, a count and a scan of the whole store reflect every earlier write. | Recorded history |
| A complete erasure counts zero on every copy, and stays complete. | Recorded history |
| Every disk that holds a subject's values is confirmed or named. A purged or moved copy holds none. | A search of every node's files, during and after each run |
| Every refusal has one audit event, also if its node is then drained. | Recorded history, and a script |
| A hold or a cancellation wins over a later tombstone. | Recorded history |
| A recovery keeps every erasure, its id, and the rows and holds that survive. The cluster then works as before. | Recoveries against a model |
| No service loses a reopened subject's rows, and `settled` means that each store has answered. | Mock services that judge each call as it runs |
| Nobody is erased within the grace period, without a second operator, or after a cancellation. | Raced batches |
| An erasure removes all of its own objects from a bucket, and nobody else's. | Look-alike ids on SeaweedFS |

A **recorded history** has every call of a mixed load, half by HTTP and half by the Java client. Each value names its write, so a read says what it saw.
Meanwhile nodes are killed, paused, cut off, emptied, put back to old disks and restored. Other threads keep draining nodes, abandoning moves, splitting stores,
replacing the authority's members and changing leases. Half of the faults in a run with moves aim at a move's two nodes.

A short run never fills a log of 1 GiB. So most runs used a build whose log has segments of 128 KiB and keeps 512 KiB. Segments are then reused,
and new copies start from a backup, as they do in any older store.

## Results

| Runs | Calls | Faults | Outcome |
|---|--:|--:|---|
| The write path and takeovers, 2 runs | 430,204 | 129 | No promise was broken. |
| Moves and automatic rebuilds, 3 runs with 67 drained nodes | 766,972 | 280 | No promise was broken. |
| New members and changing leases, 1 run with 5 removed members | 165,900 | 83 | No promise was broken. |
| Splits of all five kinds of store, 6 runs | 1,000,215 | 265 | The fifth run found two bugs, which are listed below. |

The first of the split runs came before reads checked their shard's subjects, and five gets missed a row. That did not recur. In the first two, some or all of the final scans did not run.

Twelve recoveries were compared with a model, one of them on a cluster that release 0.3.0 had made. None lost a row or an erasure, but three stopped or hung on the way.
Two runs of the hubs made 49,062 judgements, one of them through three recoveries. One run of the brakes raced 544 batches. A versioned bucket took 110 look-alike ids. Those broke no rule.

The runs were spread over several builds. Only the last of the splits had all the fixes below.

## What broke

| Trigger | Effect | Cause and fix |
|---|---|---|
| An only copy with a bad sector is drained. | **Rows were lost**: 1 of 60 blobs, or 4 of 60 key-value rows. Without the drain, emptying the data folder brought the blob back. | With no third copy to give way to, the primary sent its damaged rows. The move then deleted the sound log and backups. It now refuses to send them. |
| A replica is drained while its primary's backup is damaged. | **The last sound copy of a row was deleted.** | An empty replica checked no backup, because it had nothing to lose. It now checks during a move. |
| A split store is repaired from backups that are older than the split. | **Half of the rows were lost**, though the parent's backup had them. | The child started empty, and the parent then dropped the child's rows. A child is now repaired from its parent, which keeps them until every shard serves. |
| `recover` runs on a cluster with a service, and a disk survives. | It refused, naming a node that does not exist. | It checked the nodes' names before it left out the stores that have no nodes. The one test had lost every disk. |
| An only copy loses its log after its replica has moved. | `accept-loss` could not fetch the replica's rows. | It took the node's number for its shard. The transfer now names its shard. |
| An only copy is repaired during a move. | Its shard stopped again at once. | A repaired log has no epoch yet, so it looked older than the writes that had been given up. An election now knows it by its offset. |
| The authority is restored from a backup that is older than a `node add`. | Running nodes refused the new node's token. Its move hung and erasures stayed partial, until the nodes restarted. | The recovery left out such tokens so as not to mistake them for a raise. It now keeps them with their flag. |
| A node is drained just after a split. | A move hung. | A child waited for its parent's cleaning on the new node, and nothing woke it afterwards. |
| An only copy's data folder is lost just after a split has made a child. | **The child stayed out, and its repair dropped the writes since the cut.** | It served before it had a backup. It is now filled from its parent again, and keeps its log. |
| A copy starts on data from before a split. | `first_completed_at` becomes later. | Open: [split-2](bugs/split-2-old-data-moves-a-first-completion.md) |

Two cases are now stated as [limits](../docs/resizing.md). A recovery in mid-move stops the shard if its nodes restart too. And if an only copy's disk is lost
in mid-move, each node's `accept-loss` used to point at the other. It now names the folders to copy.

### Where to stop damaged rows

| Option | Verdict |
|---|---|
| The new copy reads the backup, and refuses it. | Each attempt takes a new backup on the old node, and two of those displace its sound ones. |
| The old copy is kept if its rows are damaged. | The new copy has taken writes by then, so the old log can no longer mend it. |
| The old copy refuses to send. | Chosen. The operator restores it, and the move goes on. With no sound backup, the node can only be moved by copying its folders. |

## Do the checks notice?

| Check | Planted fault | Caught |
|---|---|---|
| Recorded history | A real record was altered, for example by a lost row, a stale read or a missing event. | 15 of 15 |
| Recoveries | The model was given a row, or an erasure, that the cluster lacked. | 2 of 2 |
| Services | One answered before its work had stopped, one ignored the gate, and one lied about deleting. | 3 of 3 |
| Brakes | No policy was set. | 1 of 1 |

## What did not work, and wrong guesses

- **Random faults found only two of the ten bugs.** Most of the others needed two of an operator's procedures in a row, such as a move and then a repair. Each procedure had its tests, and
  no test had the pair. Reading the code for rules that were written before moves existed suggested most of those scripts.
- The first script for the damaged copy passed. Its log still began at offset 0, so the new copy never needed a backup.
- The first advice for a disk that is lost in mid-move was to copy the new node's data folder. Following it gave an empty shard, because the rows were still only in that node's log.
- The first planted fault in a service went unnoticed, because the random draw never reached it. It is now forced.
- Three alarms were the checker's own. A stopping node answers a batch with 503 and judges nothing. A replica has no epochs. And during a split `rows_removed` can count old rows that the other half still held.

## A second reading of changed checks

| Check | As strict as before? |
|---|---|
| `WatchChecks` skips a copy that was deleted between a question and its answer. | Yes. Its files are gone when the answer arrives. |
| `SimMoves` ships a node's audit events before deleting its copy. | Yes, but the simulation now assumes what the real node does, which deletes first and ships later. A script showed that a real node with no copy left does ship them, and `NodeMovesTest` now covers the wait. |
| `SeatingTest`'s late request | Yes. It demands the exact refusal, where any `UNAVAILABLE` used to pass. |
| `ErasureRoutesTest`, `WitnessesTest` | Yes. They gained assertions. Marks under a foreign key no longer prove a rollback, and the test demands that nothing is served. |
| `RollbackCheck`'s clearing by peers | Stricter. It needed one cleared peer. It now needs enough to rule out another majority, or one that was cleared after it had asked. |
| PostgreSQL's model | It was changed together with the code several times, so it is less independent than it looks. It dropped most of its allowances for either answer, and gained one for cascades. It now demands a generation only if every live owner of a row was reopened, where one used to be enough. |

## Not covered

No run lost unsynced writes, filled a disk, used TLS, or had PostgreSQL or Redis among its stores. Rolling upgrades were not tried beyond `testing/upgrade/run`.
