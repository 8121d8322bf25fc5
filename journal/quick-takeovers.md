# Where a takeover's time goes

## The problem

At 200,000 writes a second, with the cluster in memory on a quiet machine of 32 cores, the longest wait of a write was:

| A primary is killed | It is frozen | A machine restarts cleanly | The leader's machine is destroyed |
|--:|--:|--:|--:|
| 438 ms | 975 ms | 1,367 ms | 2,288 ms |

The goals are 300, 1,000, 250 and 1,000 ms. None of those faults settled, because the p99 stayed at 100 to 300 ms for 15 s after each restart.

## The floor

A takeover is two commits of the authority, two syncs of an epoch, two of the data's label, and one round of writes. On the same machine, with warm code and no traffic, a hand-over took **40 ms** from the request to serving.
So the protocol is not the cost, and merging its two commits would gain about 10 ms. We did not build that.

A log line at each step showed the rest. This was a kill at 20,000 writes a second, on eight busy cores.

| Step | ms |
|---|--:|
| The kernel frees the process's memory, and only then closes its sockets | 82 |
| Canvass | 17 |
| The claim is committed | 38 |
| Seals, and the epoch on two disks | 86 |
| The set is committed | 106 |
| The log's tail is applied | 35 |
| The first writes are confirmed | 179 |

I had expected polls and back-offs, and there were few. Nearly every step is code that runs for the first time, on cores that are shared with everything else that the fault has woken.
A profile put about 90 ms of CPU on the new primary's loop, of which loading classes is a third. So loading them early was not built either.

## The waits that were fixed

| Wait | Change |
|---|---|
| Ratis's follower sleeps for 300 to 600 ms at a time, so it stands 300 to 1,200 ms after its leader has died, or the group has started. | `SnapElection` canvasses as soon as the leader's port is closed, and the best log stands at once. From a kill to a new leader took 0.84 s before and 0.22 s after, in one run each on busy cores. From the start-up gate it took 0.75 s and 0.3 s. |
| A host's stores and its member are stopped together, so a claim met the leader's own hand-over, and took 0.35 s. | A stopping leader stays until the shards have been still for half a second (`ShardLull`). No write waits for that. |
| The map named a primary before it served. Every client was turned away, paused and opened a new stream, several times. | Clients go to the claimant, which keeps their writes for up to a second (`ParkedWriter`). Their streams and resends now overlap the election. |
| The engine gathered for 25 ms before it answered that the tail was applied. | A call with no records is answered at once. |
| A follower noticed silence at its next tick, up to 50 ms late. | A timer is set for the moment itself. |
| A split's snapshot was paced as background work, while the child's writes waited for it. | It and the checkpoint before it go at full speed. |

A shorter election timeout would have been one line. But Ratis's leader also steps down by it, so every pause of 300 ms would have cost an election. The 750 ms of silence stayed for the same reason.

## Results

Each row is one run at 200,000 writes a second, in memory on a quiet machine. The write path became cheaper between them, and the machine that restarts differed, so they do not show what one change gains.

| Longest wait, ms | A primary is killed | A machine restarts cleanly | The leader's machine is lost | A split of three shards |
|---|--:|--:|--:|--:|
| Before | 438 | 1,367 | 2,288, destroyed | |
| With the election and the parked writes | 470 | 1,424 | 1,589, destroyed | 2,942 |
| With the leader's delay too, and [gentle starts](#restarts-that-take-the-cores) | 287 | 1,013 | 572, killed | |

The second run had only 2.3 idle cores, and its split was still paced. In the third, two shards that had lost a second copy are left out. The clean restart's hand-overs took 0.3 to 1 s, spread over all their steps, while eight JVMs were stopping.
The final build has not been timed through these faults. `soak.json` ran for 55 s on a disk, with a purge every 20 s and beside 11 busy loops, and had no takeover.

## A leader on a slow disk

Ratis commits nothing that its leader has yet to sync. We had thought that a quiet group would need a probe of its disk. But the takeover's own claim is the probe:
an entry that a majority has had for 300 ms, and the leader has not, shows enough (`LeaderPace`). The others must have synced everything within 50 ms for a second, so a group of slow disks does not keep electing.
`SlowLeaderTest` hangs three leaders' syncs in turn. It has not been timed on a real slow disk.

## Claimants that interrupt each other

On cores with a load of 40 each, one planned hand-over became four claims and a stall of 11 s. Each winner's loop was too slow to be heard within 750 ms, so the next copy claimed, and began as cold.
A primary's heartbeats were already repeated from another thread, but a claimant's seals were not. A follower also counted its own stall against the claimant.
Both are mended, and each claim that brings no primary doubles the patience, up to 3 s. A dead claimant is still noticed at once, by its connection.

## Restarts that take the cores

A JVM's start takes about ten seconds of CPU on many threads. When a machine's eight nodes restart beside the others, as in the bench, every store's p99 suffers.
[A patch](alternatives/gentle-starts.patch) had the warden keep a restarting node on idle cores until it was ready, for up to 20 s. It was run once, on a quiet machine with four idle cores.
The p99 through three faults was 108 ms, where earlier builds had 408 and 664. But the nodes took 20 to 26 s to return, and erasures' p99 rose from 10 to 19 s.
The next fault then found two shards with one follower still starting, and they waited over 2 s for it. So the patch mostly put the work off, at the price of a longer time on two copies, and it was left out.

## The bench

In `reshape.json` the drain and the restarts waited for the split's cleaning, which outlasts the traffic. They now wait only until its new shards serve, and `fault_began_s` shows when each began.

## What is left

- A split's child is made only after the cut: a flush, an open, a start and an election. To reach 250 ms it must be open and fed before, as [the first design](splitting.md#how-a-node-makes-the-child) had it.
- A new primary waits for its engine to take the log's tail, though a write needs only the table of senders. That table could be built from the queued records.
- A member that stands at once makes no pre-vote in its later rounds either. On starved cores, one start of the whole authority went through four terms in 3 s.
- A restart of the whole authority is mostly the start of a JVM, and its replay on cold code.
