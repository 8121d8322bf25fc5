# Splitting a store

## The problem

A store's number of shards was fixed when it was laid out, so a hot shard could never get more than its three nodes. A split doubles the number. Shard r of n, the parent, keeps r of 2n, and its child takes r + n.

Three things make that hard. Writes must go on. For a while each half has rows that the other serves, and a copy confirms other shards' erasures without sweeping, which would be false proof.
And three copies and their replicas must all give the child exactly the same rows, though any of them may be down at the time. [The model](move-model.md) gave the rules for the proof.
[Cursors](cursors-across-splits.md) have a page of their own.

## How a node makes the child

Only the last of these was built. The other two lost on paper.

| Option | Verdict |
|---|---|
| Seed the child early, feed it the parent's log, and stop at a cut record | It would pause the least. But a child that is being fed is a new kind of copy, with its own restarts, trimmed logs and reseeded parents. It also needs a new kind of log record. |
| Close the parent on every node, link its folders, and open two | Both halves pause. To the takeover rule it looks like a restart of all three copies, so one dead node would stop both halves. Log segments are reused in place, so they could not be shared by links. |
| Stop the child's writes in the parent, and take a snapshot at any later time | Chosen. |

The authority raises the modulus in the parent's state, and the parent then turns the child's subjects away. Its primary commits a blank record and reports that offset as the cut.
No later record concerns the child. So **any snapshot of the parent from after the cut has the child's rows exactly as they were at the cut**.

That one fact removes most cases. Followers and replicas do what the primary does, each in its own time. A node that was down catches up first. A crash leaves half-filled folders, which are simply filled again.
Every later primary of the parent has heard the new modulus, because it must change that same state to take over.

The authority has no coordinator. Each copy reports when it has done its part of a phase, and the last report begins the next phase (`SplitLedger`).

## What a late snapshot also carries

The rows are the same in every snapshot. We first assumed that everything else was too, and that was wrong four times.

| Carried along | What would go wrong | The rule |
|---|---|---|
| The parent's own later rows, with their offsets | The child would use those offsets again. | The child's log begins 2^35 past the cut. |
| The parent's later table of senders | The child would confirm a write that it never stored, because the parent had used the same id. | Each half files a sender under a name of its own (`SenderNames`). |
| Acks, which name no subject | An ack at the parent would finish the child's job in some of its copies only. | The parent looks up the subject of any job from before the cut. |
| A parent that was rebuilt from a copy which had begun to clean | The child would lack rows, and still follow its primary's log. | A snapshot counts only if a committed answer, given after it, says that no copy has been told to clean. |

For the senders we first planned a change in the client: number the child's writes far from the parent's, and hold back the settled mark. That fails, because a shard refuses an id that a later one has overtaken.
It would also have bound every other client. The names cost one more look-up for each write to a store that has been split.

## Who answers for an erasure

Completion is never stored. It is worked out from the registry at each read, so a change of owner would rewrite the past. These were weighed by reasoning:

| Option | Verdict |
|---|---|
| Ask today's owner | An old certificate would lose the parent's row counts, backups and lost disks. |
| Ask the owner at the time of the erasure | It misses a child that is made while the erasure is open. |
| Copy the parent's records to the child | The child would claim sweeps that it never made. |
| Both halves, for every erasure up to the position at which they *parted* | Chosen. It costs one stamp for each split (`StoreCopies.holders`). |

The halves part when every copy has dropped the other's rows from its data, log and backups. It must be all of them, since any copy can seed another.
A disk that was written off before the parting is named for both halves' subjects for good.

At first the shard table said which subjects a copy must sweep. But a table cannot know that someone has put an old backup back. So the modulus to sweep by is now a file in the data, and travels with every backup and seed.
A copy names it at each start. An old one reopens the cleaning, and both halves answer again until it ends.

## What we had wrong

- **A repair from backups older than the split lost half of the rows.** The child started empty, and the parent then cleaned itself. We had made such a child from its parent only if its folders were missing, and they seldom are.
  A test that put saved folders back on real processes found it. Now a child's repair falls back on its parent's data, and no copy drops rows until every shard has served since old data came back.
- **A child was quarantined until it had swept every earlier erasure**, as a new store is. A huge subject or a bulk erasure would have kept it out for as long. The first bench run's logs showed that. It now sweeps first only what had completed without it.
- **One write got two audit events.** It was waiting at the parent's gate during the cut, was refused there, and was refused again by the child. That broke 32 of the simulation's first 80 runs. The simulation has no check before the gate, so it met the race far more often than a node would.
- **A drain after a split hung**, since a child that moved in waited for a parent that had nothing to give it. A child now waits for its parent only while the store is cutting.
- **An only copy's child stayed out if it lost its data folder before its first backup.** We had thought that gap too short to matter, and a random fault run hit it. Taking the backup first would pause writes for as long as it takes to copy the shard to another disk.
  No copy cleans until that backup exists, so the child is now filled again from its parent, and replays its own log.
- A repair took a replica's shard from the number in its node's name. A split puts two shards on that node, so a donation now names its shard.

The simulation's other failures were in its stand-ins. For example, its engine did not make a sweep durable that had found nothing, and its repairs did not skip offsets.

## Measurements

**The goal that no write waits over 500 ms is not shown, and is probably missed.** We have no figure from a quiet machine.

These are single runs of the bench, which split a key-value store of three shards with three copies and a replica. The 32 cores were shared with other builds, so the times are only bounds.

| Writes a second | Load average | From the cut to the last child's primary | Longest wait of a write | Checked |
|--:|--:|--:|--:|---|
| None, on one shard, without the bench | 130 | 0.57 s | | |
| 3,000 | 150 | 1.7 s | 1.9 s | No failed write, and no violation in 205,069 events |
| 20,000 | 145 | About 5 s | 6.9 s | No failed write, and no violation in 1,971,189 events. Children were still quarantined then. |
| 72,000 | 175 | 12.4 s | | Stopped before its check |

No one step dominates. In the first row, the node heard of the cut after 83 ms, filled the child's folders in 93 ms and opened them in 95 ms. The child's start and its claim took 196 ms, and its first in-sync set 99 ms.
To get well below that, the child must be open and known to the authority before the cut, which is the first option above.

We made four runs at 200,000 writes/s on a machine of their own, and learned almost nothing. We had allowed each 140 s, and all were cut off before their reports, about 80 s after the split began.
The two that showed their progress had completed 81 erasures, and had retried 231,110 and 335,374 requests.
Two of the four cut [one shard at a time](alternatives/split-one-shard-at-a-time.patch), to spare the nodes' cores. So that idea is still unmeasured.

We take it that they were still cleaning. In the last run of the table, each copy took 30 to 40 s, at a load average of up to 330, and a node cleaned its six copies one after another.
Most of that time went to the scan, which removed rows in steps of 512. The steps are now 2,048, and a node cleans two copies at once. Neither change has been timed.

## What it leaves out

The simulation splits one shard once, with real logs, gates and a real authority. It stands in for the node's steps, and gives the child a process of its own. `NodeSplitTest` and `SplitStoreTest` cover the real steps.
The model still has the first design, in which the child is fed before the cut. Its rules for the proof are the ones that were built.

## Details that the manual leaves out

A node cleans two copies at a time. It needs as much free disk as its data takes, because the halves stop sharing hard-linked files before the old backups go. A child's own offsets begin far above its parent's, which is why a position is valid in both halves.
A restored copy drops the other half's rows only once every shard serves. After a recovery whose sources did not show a split as ended, the cleaning runs again.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

During a split no copy moves or is rebuilt elsewhere, and the store cannot gain copies or a replica. Both halves sweep for each erasure. Earlier erasures stay complete, but show as not purged until the children have purged too.

A write that is sent again is still stored once, and a cursor in one subject's rows stays valid. So does a job's id, while both halves serve.

A backup from before a split can still be restored, and the store then cleans again. If both halves are lost, run `cenotaph accept-loss` for the parent, and then for the child.
The child looks for its parent's files on every node, and needs `--from NODE` to start without any.

A recovery of the authority finds every split that a store node or its backups remember, and abandons one that was still preparing.
