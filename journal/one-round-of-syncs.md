# One round of syncs

## The problem

With three copies, a second in which the disk's longest sync took 60 ms gave writes a p99 of about 300. The product multiplied each slow sync by five, and the goal was 1.5.
We knew of two syncs in a row, the log's and then the [mark's](marks-of-commits.md). The limit is one sync, since a write must reach a disk, plus the wait for the clients' beat.

## Where a write's time went

A [patch](alternatives/write-phases.patch) stamps each batch as it passes. It also has a stand-in for a disk that is slow for 10 s in every 20, loaded with `LD_PRELOAD`.
In a slow spell one flush of 30 ms runs at a time, and a sync needs the next whole one, so the longest takes 60 ms.
One key-value shard with three copies took 20,000 writes a second from 64 clients, on eight cores that had other work. Each column is one run of 40 s, with its history checked.

These are the means in ms for the typical batch (45th to 55th percentile), and then for the slowest 1%.

| In a slow spell, it waited for | Before | The mark goes ahead | And syncs overlap | And clients keep the beat |
|---|--:|--:|--:|--:|
| The client's beat | 19, 45 | 21, 38 | 14, 18 | 4, 8 |
| The rest of its burst, and the barrier | 1, 3 | 1, 4 | 2, 24 | 2, 25 |
| Its frame, which is not made while another waits | 36, 57 | 33, 58 | 0, 4 | 0, 5 |
| The sync before its own | 59, 59 | 59, 59 | 0, 5 | 0, 6 |
| Its own sync | 60, 59 | 60, 60 | 56, 56 | 64, 60 |
| The follower, after that | 0, 0 | 0, 0 | 1, 6 | 1, 18 |
| The mark, after that | 121, 127 | 60, 62 | 1, 21 | 1, 28 |
| **The p99 of a usual slow second** | **345** | **277** | **105** | **90** |
| Over the longest sync | 5.7 | 4.6 | 1.7 | 1.5 |

In the last two columns, which had four syncs at once, the slowest 1% are seconds in which the machine had no core to spare.
With syncs that each took 30 to 90 ms, whatever else ran, the last column's ratio was 1.45.

**The product has neither four syncs at once nor the last column**, for the reasons below. With two at once a usual slow second had a p99 of about 135 ms, or **2.1 times** the longest sync, which misses the goal.
With none aside, and only the waiting frames sharing a sync, it was 255. The first figure is from two spells of 10 s and the second from one, since the machine was overloaded in the others.

So the five were two at the member, which waited for its own last sync too, nearly three at the primary, and half a sync in the client.
**The mark, which we had blamed, was a third of it.**

With a quick disk the typical write took 10.0 ms before and 8.9 after. The beat is 4.3 of those, the burst and barrier 1.3, the copies' syncs 1.0, and the mark 1.9 before and 0.8 after.
One caller that writes 20 times a second to an otherwise idle shard waits for no beat, and took 5 ms on that busy machine.

On a quiet 32-vCPU machine, the first change alone ran a shortened `main.json` at 200,000 writes a second on the real disk, once beside its base. The p50 went from 34.5 to 20.3 ms, and the p99 from 546 to 226.
The base had the longer slow spells, and the small program below ran beside it, so that overstates the gain. In slow seconds the p99 was about 3 to 5 times the longest sync, against 4 to 9.
With folders in memory the p50 was 11.4 ms against 11.8, on a busier host.

A run with four syncs at once, growing segments and the client's change had a p50 of 22 ms and a p99 of 176, and was no better in its slow seconds. It also had other changes to the disk's use.
**So the gain of syncs aside is shown only on the stand-in.** The product as it is has no quiet run of its own.

## The mark

`testing/models/marks.pml` checks each option for two faults: a lost write with no alert, and an alert after an ordinary crash.

| The mark leaves | In the model | Syncs in a row |
|---|---|---|
| After the commit, as in 0.5.0. Judging first and passing one barrier afterwards would save a trip, but is the same here. | Sound | Two |
| With the round's own barrier, before the frame exists | Killing two copies raises a false alert. Refusals and repeats would also leave it too high. | One |
| **Once the primary has written the frame, before any sync** | Sound. A false alert needs the primary to lose power while a follower stops too. | One |
| The same, from an only copy | Each power cut can raise a false alert. | One |

So a primary with followers takes the third way, and one that commits alone keeps the first. A killed process keeps what it has written, and a takeover that relies on restarted copies needs the primary's log.

The false alert that is left cannot be removed. Disks that lost power before their syncs hold the same bytes as disks that were put back to that moment, and the members hold the same mark.
The alert then says that the writes *may* have been confirmed. It keeps the name `writes_lost`, so that existing rules still match it.

**A takeover can be vouched for.** If each pair that could have committed has a member that kept running, the winner's log has every confirmed write, whatever the marks say (`Coverage`).
That covers the loss of any one machine. The fact must last, because a member can return with its mark much later.

| Keep it in | Verdict |
|---|---|
| The members, which the winner tells to lower the mark | One that is down misses it. |
| The shard's state at the authority | A recovery can lose it, and it needs a list of epochs. |
| A new field of the lineage | It changes two files and a message, and 0.5.0 would drop it. |
| **The new epoch's id**, which was always odd | Chosen. An even id is vouched for, and every release carries it unchanged. |

There is still one record for each epoch. A mark gained `written` beside its committed offset, and members invite that from level 6. A rise of the committed offset alone is saved within 100 ms, and not at once, since its sync would be in the next write's way.

A member used to be asked again, every millisecond or two, whether it had synced. It now says so unasked. Relays and members of 0.5.0 are still asked.

## The sync before

The primary made a frame, and then none until the writer had taken it. So a write waited for the rest of one sync, the whole of that frame's, and its own. Now up to three frames wait, and share a sync.

A mark also cannot leave until its frame is written, and the thread that writes was busy syncing. `Syncs` keeps the loop free while syncs take over 8 ms, on the primary, the followers and the members.
With a quick disk the loop syncs as before, which wakes no other thread. That brought these rules:

- A frame that is written before the last is synced has the magic number of a follower's joined frames, so the format is unchanged. Damage among such frames passes for a torn tail, which the spool's mark or another copy then shows.
- Linux reports a failed write once to each descriptor. So each sync has its own, opened before its writes, and counts only after all earlier ones have passed.
- A segment is left only when it is synced, so the writes at a roll can still wait for two. Letting it grow instead was built and taken out, because a growing file's syncs are slower (below).
- A primary judged its disk by whether any sync ended in a tick, which overlapping syncs would hide. It now follows one write at a time.
- Reads rode on the next frame whenever frames were frequent. That took their p99 from 15 ms to 88, so they now go by heartbeats while frames are slow to be answered.

**Overlapping the syncs themselves gains nothing on the real disk**, a virtual one that serves a request at a time. A small program in the patch appended 10 KB every 8 ms in several ways at once, beside `main.json` in its slow spells:

| Syncs at once | A write's p99, ms | A sync's p99 |
|---|--:|--:|
| One | 128 | 52 |
| One, in a growing file | 158 | 65 |
| Two | 130 | 67 |
| Four | 159 | 116 |
| Four, with each frame padded to a page | 114 | 86 |

A sync seems to wait for the last page, which the one before is still writing. So the product runs two, which costs nothing there and saves half a sync on a disk that serves many. What should gain on any disk is that the mark no longer waits for the sync before.

## The client

After four unanswered batches a client waits up to eight beats, to spare a node that is short of CPU. It cannot tell that from a slow disk. [Backing off eight times more gently](alternatives/clients-keep-the-beat.patch) gave the table's last column.
**It was not kept.** Messages are a node's largest cost, and it would have kept them up just when cores are short. To have both, a reply must say that the disk is the cause.

## Not built

- **A commit by both followers without the primary.** `takeover.pml` shows that a takeover would then need another rule. It helps only if the primary's disk alone is slow, and such a primary hands over.
- **Padding frames to a page.** It costs 2 KB a sync, and bytes are what make this disk slow.
- **Asking the third member after 10 ms, and not 40.** One member's slow disk would then fit within the gate. But the members' network threads are the longest queue when cores are short, and it would add to that.

## What stands in the way

- **The floor.** With no disk and eleven idle cores, the p50 is 11 ms and a quiet second's p99 is 20 to 25. The beat alone is 4 ms of the first and 8 of the second, and a shorter one doubles the clients' messages.
  The patch has switches for the beat, the wait for a burst and the gap between barriers. Their one trial lost up to 15 cores to its host, and ranks nothing.
- **Short of cores, the two barriers are two thirds of a write.** In that trial the typical batch spent 22 ms on the first and 16 on the mark, of 51 in the node. One barrier for all of a node's shards would cut the members' messages.
- **The second in which a huge subject is erased** has about twice the usual p99, even with no disk. It was [traced later](bad-seconds.md).

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

1. The client sends a batch (`WriteStream`) to the primary of the subject's shard, which is the id's CRC-32 modulo the number of shards (`ShardMap`).
2. The node checks the batch as bytes that are already log records (`PackedWrites`, `WriteChecks`). It packs the writes of older clients and of HTTP itself.
   Only a write with an idempotency key, an upload or a flaw becomes an object.
3. **The gate waits for a barrier** sent after the batch arrived, which fetches the fences that the node lacks (`FencedGate`). It goes to the quickest majority,
   and to every member if they are late (`BarrierRouter`). Shared barriers are about 2 ms apart, and need no leader. A node's copies send theirs as one round, with their marks (`NodeRounds`).
4. `Judge` admits the write if its generation is the subject's and is no tombstone. Any other write is refused, and is answered once a majority of the authority has its audit event (`AuditShipper`).
5. Unless it is a repeat (`Repeats`), the write joins the frame. `GroupCommit` sends that to the quicker follower at once, and to the other in groups (`FirstFollower`). One sync covers all waiting frames.
6. **The primary and either follower sync the frame**, which *commits* it (`CommitQueue`). An only copy syncs alone. The write is queued for the engine, and later reads wait for it.
7. **Meanwhile a majority of the members syncs the commit mark**, which a second barrier brings them as soon as the primary has written the frame (`CommitNews`).
   An only copy sends it after step 6. The write is confirmed once both steps are done (`HeardAnswers`).

The commit mark says how far the log is committed and written, so it exposes copies whose disks were put back. If step 7 takes 10 s, the outcome is reported as unknown.
While a store has a lease, it goes on without steps 3 and 7 once they have stalled for 150 ms.

While a disk's syncs take over 8 ms, the next frame or mark is written at once, and its sync overlaps the last (`Syncs`).

A value of over 1 MiB goes on to the followers while it is being uploaded, and its frame only names it (`Forwarder`). So it does not hold up the writes behind it.
A follower stages it for up to 10 s, and is sent it again with the frame if it has dropped it.
