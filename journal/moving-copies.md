# Moving copies between nodes

## The problem

A store's nodes were fixed when it was laid out. A machine could not retire, a busy store could not take more nodes, and a node that died left its shards on two copies
until an operator came. After a rolling restart the primaries also stayed bunched. [The model](move-model.md) had given seven rules for a move. This is how they were built.

## Who drives a move

| Option | Verdict |
|---|---|
| The command line takes the steps | It lost on paper. A move takes hours, and must outlive a laptop. A dead node could not be rebuilt without an operator either. |
| A coordinator on the authority's leader | It lost on paper. Each step would be a read, a decision and a compare-and-set, all of which can be stale. |
| The replicated state takes the steps itself | Chosen. |

The moves are a queue in the store's entry in the registry. The command that accepts an in-sync set also releases the old copy and begins the next move.
So there is nothing to resume after a crash. Only plans are made outside the state machine, since they need to know who is up. A plan names the table's version, and a stale one is refused.

The copies needed little that was new. A move of one of three is a rebuild on a fourth node, and one change of the set that swaps two members. The commit rule already counts both sets while a change is undecided.
A move of an only copy is a raise to two, a hand-over, and a set of one. So no separate cut record was needed: the epoch's seal is the cut.
To abandon a move is to swap its two ends, which gives the half-made copy the same way out as any old copy.

## Choices that cost something

**Erasures in the shard wait while it is copied.** A rebuilt copy confirms erasures while it is empty, and its seed then counts as a restore. The model's `CONFIRM_BEFORE_SEED` shows what that allows:
a certificate while the rows are on the wire. A moving copy therefore sweeps nothing until its data is open. At the paced 40 MiB/s, that holds a 100 GiB shard's erasures partial for 43 minutes.

**A node deletes only on a committed ruling.** The shard map comes from any member and may be behind. A shard can also move away and come back. So the map only prompts a question that goes through the log.
The answer names the copy's number, and the report of the deletion repeats it with the disk's id. A node on another disk cannot clear the old disk's name.

**A lost node's disk is written off with no operator.** The other choice was to rebuild the copy and leave the erasures partial. That keeps certificates free of disks, but one dead node would then block its shards' erasures for good.
A node that starts on a new disk already writes off its old one, so we followed that. If the node returns, it deletes the copy and certificates say when.

**Primaries are spread by the leader, once for each request.** A standing preferred copy, as in Kafka, needs no leader. But a preferred copy with a slow disk gives its shard away and would take it back for ever.
A request is cleared by any claim, and the same copy is asked half as often each time. With five nodes the idle one may share no shard with the busy one,
so the planner searches for a chain of hand-overs.

**A planned hand-over stops writing first.** A hand-over for ill health leads on until it is sealed. Under load another follower's log is then often longer, and the shard would land on the wrong copy.

## What we had wrong

- An only copy proves its log against the authority's record, which `PrimaryLog` keeps. A copy that has just become the only one has no `PrimaryLog` until it restarts. It would have recorded nothing,
  and could then have served from an empty disk. It now inherits the old copy's record and keeps it up. We found that by reading, and two mutants hold it.
- A recovery took the source that knew the most copies as right, and a node's token as proof of a raise. Both are false once copies leave and nodes join empty.
- A primary knew a replica's nodes by the number in their names. A moved replica followed until its primary restarted with the new file, and was then refused. Only the test on real processes showed that.
- Five of the simulation's first 500 runs failed, all in the test's own parts. Its node left with audit events unshipped, which a real one waits for, and a check read the disks of a copy that had been deleted.

### Found later, by forcing what we had only suspected

- **A recovery in the middle of an only copy's move could lose confirmed writes, in two ways.** We had suspected that the source could win with the shorter log. It cannot, as long as both ends are in the recovered set with their logs.
  But the rule for raises left the source *alone* in the set if no survivor knew of a wider one. A raise needs two new copies to take over, and a move only one, which may have restarted before it saved that it led.
  And a target that answered from an empty disk counted as heard. Now the first needs a target that has run throughout, and the second stops the shard.
- A recovery left a moving replica with no primary until its new copy had caught up. Either end's report now appoints it.
- The deletion of a copy loses no audit event. The node holds back its last report until its spool is shipped, also across a restart.
- The copy in a node's own folders shares them with the node's saved member list, revocations and feature level. Deleting the copy deleted those too. A test for something else showed it, when a revocation wrote the file again.
- `node add` never ended for a store with more shards than nodes. Node 3 took its own empty folders for a copy of shard 3. Every test had added a node whose number was above the shards'.

## Not waiting for the new copy

Erasures stay partial while a copy fills, so we looked for a way to complete them sooner. None was built.

| Option | Verdict |
|---|---|
| Excuse the new copy until its seed is in, and have it sweep before it serves | The model's `EXCUSED_UNTIL_SEEDED`. An erasure is certified while the subject's rows are on their way to a new disk. With that one assertion removed, the other checks hold in all 224,532 states, so no row would be served. We kept the rule, since "complete" would then rest on a sweep that is yet to come. |
| Have the new copy sweep the seed as it arrives | It lost on paper. A seed is an engine's files, which open only when all are there. |
| Split first, and move the smaller shards one at a time | It needs no code. Each erasure then waits only while its own subject's shard fills, so a split halves the wait. It was not measured. |

## Zones and tokens

A store node has its zone in its own `node.json`, and tells the authority at each start. `cluster.json` could not carry it, because the client of 0.3.0 refuses a field that it does not know.
A list of zones in the authority's own files would be stale until its nodes restart.
No move lowers the number of a shard's zones. So the copies of a zone that is wholly down stay unbuilt, where they could have doubled up in another. Nothing would move them back afterwards.

The leader revokes a drained node's token within a second. The state machine cannot, since a token from the configuration is not in the state until it is revoked.

## Measurements

One run of the bench, on a 32-core machine that was busy with other builds, so the times are only a bound. It had 16 nodes, 304,400 rows, 10,000 writes/s and 300 erasures a minute.
No write failed, and its 2,441,664 events broke no promise.

| Drained | Took | Longest wait of any write, until 10 s later |
|---|--:|--:|
| An append log's node with three shards of three copies | 4.3 s | 452 ms |
| A key-value shard's only copy | 2.7 s | 528 ms |
| A queue's only copy | 5.1 s | 528 ms, which is the same write |
| A replica's node | 4.1 s | 190 ms |

Those shards were small. A second run drained an only copy of 1.6 GB, whose log had been trimmed, so the new copy needed a backup. The machine's load average was about 160, and there were 50 writes/s for the first 13 s.
The drain took 64 s, with no failed write and no broken promise. The longest wait was 986 ms. All 25 erasures that began during it stayed partial until the new copy had caught up, for up to 60 s.

For doubling the nodes we have only CPU counts from a busy machine, with a load average above 100. A key-value store had six shards with three copies. Three nodes were compared with the same store after `node add` three times
and a rebalance, both made before the load began. The six nodes got 1.8 times the writes. The runs alternated, and each counted 15 s, about 35 s into the load. No write failed.

| Nodes | Writes/s | Cores of the busiest node, in two runs | Cores of all the nodes |
|--:|--:|--:|--:|
| 3 | 15,000 | 0.79 and 0.78 | 2.15 and 2.30 |
| 6 | 27,000 | 0.72 and 0.73 | 3.99 and 4.03 |

So the work spreads evenly. This is no measure of capacity, since both rates are far below it, where batches are small. `testing/bench/pinned` measures the highest rate with each node on two cores of its own.
It has not been run on a quiet machine, and neither has a drain at 200,000 writes/s.

## What it leaves out

The authority knows hosts only by their addresses. A plan counts copies, and not their sizes or their traffic. The simulation moves one shard with real copies and a real authority,
but stands in for the node that opens and deletes them, and leaves out replicas' moves and lost nodes. Tests on real processes cover those.

## Details that the manual leaves out

- An only copy with damaged rows is not moved from a backup, because its log and backups may be all that can mend it.
- While both ends of an only copy's move are in sync, either goes on alone if the other dies.
- A plan prefers a node that adds a zone. A node tells the authority its zone when it is added, and whenever it starts a copy.
- A copy that gives a shard away again, as one with a slow disk does, is asked to lead half as often each time, down to once an hour.
- After a recovery, a moving shard stops only if the store's nodes crashed just as the new copy began its log.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

| State | What happens |
|---|---|
| `waiting` | A shard takes in one new copy at a time, and so does a node. |
| `copying` | The new copy fetches the data at the pace of a rebuild, sweeps the erasures that it lacks, and takes the old copy's place. |
| `shedding` | The old node deletes the copy's data, log and backups. To keep a backup, copy it elsewhere first. |

If the old copy is the primary, writers see one short pause. The Java client follows by itself, and an HTTP app gets a 421 and reads the shard table again.
Once a store has gained a node, a gRPC call about one of several shards must name its shard.

The old node deletes nothing until another copy serves, has all its confirmed writes, and has just checked its rows and backed them up. It also keeps a copy with backups that were set aside, and a replica that is not following.
Its log says why it waits.

A node that returns from a snapshot with a shard that has left it follows the same rule. While it keeps the files it is not ready, and `accept-loss` can take rows from them.
To give them up, stop the node, delete the shard's `data`, `backups` and `log/writes` folders, and start it.

An only copy with damaged rows stays in `copying` until you restore the old node. With three copies, a move takes damaged rows only if every other copy is damaged or written off.

If a node comes back after its copies were rebuilt elsewhere, it deletes them, and `store rebalance` can fill it again.

The wait before a rebuild starts again whenever the authority changes its leader.

Takeovers and restarts leave some nodes leading more shards than others. Once a store's shards have not changed for 30 s, the authority evens out the primaries among its nodes, and then among the hosts.

- An only copy cannot move while its node is down. If its disk is lost before the new copy is in sync, `accept-loss` on the old node fetches the rows that had arrived.
- A replica's node follows one shard and that shard's children, so draining one needs an empty node.
- After you change a host's zone, restart its nodes.

A recovery of the authority keeps the moves that had begun, but you must repeat any drain, rebalancing or `rebuild-after` that it forgot. An only copy that was moving then needs both of its nodes up.
Certificates name an old copy's disk as written off if the record of its deletion was lost.

If the store's nodes crashed too, a moving shard can stop. Run `accept-loss` on the copy that goes furthest, which loses nothing unless a store's disk was lost or put back.
