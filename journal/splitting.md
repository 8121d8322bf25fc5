# Splitting a store: the parts that are built, and are off

No store can be split yet. The authority's bookkeeping and the Java client's side exist, and nothing triggers them. They were built first because the store node's
data path was being rebuilt at the time. [The model](move-model.md) has the rules. Nothing here has met a real node, or the simulation.

## The problem

Shard r of n keeps r of 2n, and its child takes r + n. The child begins as a hard-linked copy of its parent. So for a while each half has rows that the other serves.
A copy confirms other shards' erasures without sweeping, and the authority asked only the shard that serves the subject. Both would make false proof.

## Who answers for an erasure

Completion is never stored. It is worked out from the registry at each read, so a change of owner would rewrite the past. These were weighed by reasoning:

| Option | Verdict |
|---|---|
| Ask today's owner | An old certificate would lose the parent's row counts, backups and lost disks. |
| Ask the owner at the time of the erasure | It misses a child that is seeded while the erasure is open. |
| Copy the parent's records to the child | The child would claim sweeps that it never made. |
| Both halves, for every erasure up to the position at which they *parted* | Chosen. It costs one stamp for each shard and split (`StoreCopies.holders`). |

Two halves part when every copy of both has dropped the other's rows from its data, log and backups. It must be all of them, since any copy can seed another.
A child is registered as a late copy of its parent's shard, so an erasure that was complete stays complete. A disk that was written off before the parting is named for both halves' subjects for good.

`Identity.owns` says what a copy serves, and `Identity.holds` what it sweeps. A copy tells the authority the modulus by which it sweeps. One that skips the other half too early is `MISCONFIGURED`.

## The client

When the table gives a child its subjects, the parent's stream hands over their unanswered and queued writes. The unanswered ones keep their sender and ids.
So **the child must inherit its parent's senders and stored ids**, and both halves then go on with the same sender, each counting by itself. A node that has cut must answer
`NOT_PRIMARY`, not `WRONG_SHARD`, to a client that has not heard yet. Workers start on each new shard, and acknowledge a job at its subject's present shard. Searches skip a child that does not serve.

## What must be built before it is turned on

1. **The node.** Seed the child, log the cut, filter reads, scans, searches and takes by `owns`, and delete the other half's rows. Then propose the steps `cut` and `clean` of `SplitStep`.
   `StoreNode`, `Router`, `Layout` and `Peers` still size and route by `StoreSpec`. A node must save its table, and build each `Identity` from it. The authority checks what a copy sweeps, but not yet what it serves.
2. **Cursors.** An app that scans shards 0 to n - 1 across a split misses the children, and one that reads the number of shards again sees rows twice. No client can mend that under today's call.
   It needs a scan of the whole store, whose cursor lists what is left as (residue, modulus, position). Scans and searches must name the modulus, and a node must refuse another.
3. **Requests under way.** A read or an upload that began before the cut keeps its parent's route, and finds the child's primary only by hints.
4. **The number of shards in files.** `Bootstrap` refuses a configuration whose number differs from the registry's. `init`, `StoreMaps`, `SurvivingLayout` and the authority's own store clients assume it too.
   A recovery must find a split that its sources lack, or both halves' receipts would count wrongly.
5. **Replicas**, which must split at their primary's cut. Each is a store of its own in the registry, and nothing orders their steps yet.
6. **Abandoning** a split before its cut, and keeping moves from starting during one. A split already refuses to begin during a move.
7. The command, its route, the bench's fault, and the simulation.

## A simpler node, not tried

The cut record lets the parent's writes go on. If a pause like a takeover's is acceptable, the authority could cut instead. It would refuse every incarnation of the parent, and give the child a copy of the parent's shard state.
Each node would close its copy, link its folders, and open two. To either half that looks like a restart of all three copies, which takeovers already handle, and lineage, senders and job ids come along unchanged.
The cost is a restart's wait for both halves, which is probably above the goal of 500 ms.
