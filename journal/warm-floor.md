# The floor of a warm second

## The problem

With three copies, folders in memory and nine idle cores, 200,000 writes/s had a p50 of 10 ms and a warm second's p99 of 18 to 29. That left the disk no room within the gate of 25 ms.
The goals were 6 and 14 ms, 50 CPU-s a million writes, and 600,000 writes/s in memory. **All four are missed.** In memory a warm second now has a p50 of about 9 ms and a p99 of about 20.
On the disk at 100,000 writes/s, its p99 went from 25 to about 23. The servers' CPU did not measurably change, and 400,000 and 600,000 writes/s were not run.

## What is sent, and who wakes

The servers take 16.6 cores at 100,000 writes/s and 19.4 at 200,000, so about 14 are a fixed cost. The messages are counted from the design, for `main.json`'s 12 primaries and 7 replicas.

| Messages | A second |
|---|--:|
| 64 clients' batches, on a beat of 8 ms, and their replies | 100,000 |
| Reads and their replies | 10,000 |
| Marks: two members each, with an answer and a notice | 9,000 |
| The replicas' barriers, nearly one for each read | 8,000 |
| The primaries' barriers | 6,000 |
| Frames and the followers' answers | 4,500 |
| Heartbeats, followers' barriers, receipts and feeds | 2,500 |

The threads are from one run on a quiet 32-core machine. A *turn* is each time that a thread gets a core.

| Threads | Cores | Turns a second | µs a turn |
|---|--:|--:|--:|
| The copies' `frames` | 4.5 | 19,000 | 240 |
| The generator's `frames` | 2.9 | 17,000 | 170 |
| Compilers | 3.1 | | |
| Engines | 2.0 | 3,000 | 600 |
| Readers | 1.6 | 6,000 | 270 |
| Logs | 1.1 | 6,000 | 190 |
| The members' `frames` | 1.0 | 6,000 | 170 |
| The replicas' `frames` | 1.0 | 8,000 | 120 |
| Raft | 0.7 | | |
| The members' syncs of marks | 0.2 | 3,000 | 80 |

In a profile of a smaller cluster, a primary's send took 7 µs in the kernel, a receive 2, and going to sleep and waking 20. The other 55% of its `frames` thread is Java, in which no method has 2%.

## The roofline

| At 200,000 writes/s, for servers and generator | Cores |
|---|--:|
| 140,000 messages at 9 µs | 1.3 |
| 80,000 turns at 25 µs | 2.0 |
| The rows, at 24 CPU-s a million | 4.8 |
| 5,000 reads in their engines | 1.0 |
| With no Java for any message, and no compiler | 9.1 |

The goal of 50 is ten cores, so it needs a far longer beat, which the gate forbids. At 600,000 writes/s the rows and the generator alone would take 19 of the 32 cores, beside 18 of fixed cost.

A typical write spent 4.2 ms waiting for the beat, 1.5 for its burst and barrier, 1.1 for the copies, 1.0 for the mark, and 1.4 in sockets and replies. With a beat of 8 ms the p99 cannot be under about 12.

## Method

One run cannot rank two builds, because the machine drifts and compilers work for minutes. So a [throw-away build](alternatives/turns-of-settings.patch) changes its settings every 2 s, by the time of day, in all processes at once.
Each setting gets five or six turns of one run, and the first 250 ms of each are left out. "p99" below is that of the median turn, and "whole" that of all its turns together.
Cores are those of the threads on the path: the copies', members', replicas' and generator's. The p99 repeats to within about 2 ms, so smaller differences show nothing. No run had a large subject.

### Upper bounds, in memory at 200,000 writes/s

| | p50 | p99 | Copies | Members | Replicas | Generator |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 9.6 | 21.0 | 8.9 | 1.4 | 2.1 | 3.9 |
| The mark is not paced, and the beat never halves | 9.7 | 19.9 | 8.2 | 1.2 | 2.1 | 3.8 |
| That, and a barrier is hedged after 3 ms | 9.3 | 19.2 | 8.2 | 1.3 | 2.1 | 3.8 |
| That, but every round goes to all three members | 9.1 | 18.4 | 8.2 | 1.6 | 2.1 | 3.9 |
| That, but a member answers once and does not sync | 9.0 | 19.4 | 8.0 | 0.9 | 2.2 | 3.8 |
| That, but the gate waits 1.5 ms for a burst | 10.2 | 21.8 | 8.3 | 1.2 | 2.1 | 3.8 |
| That, but with a beat of 4 ms | 8.1 | 22.2 | 10.4 | 1.7 | 2.1 | 4.5 |
| That, but with no barrier before the log | 8.8 | 17.4 | 7.9 | 1.1 | 2.2 | 3.8 |
| No first barrier, no member's sync, and replicas' barriers 12 ms apart | 8.5 | 17.3 | 7.8 | 0.6 | 1.7 | 3.7 |
| The same with a beat of 4 ms | **5.9** | **15.5** | 10.2 | 0.8 | 1.7 | 4.7 |

"That" is the second row each time. Only the last row comes near the goals, and it does without the revocations and the marks that are promised.

### On the disk, at 100,000 writes/s

| | p50 | p99 | Whole | Copies | Members | Generator |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 11.4 | 25.0 | 36 | 7.6 | 2.7 | 3.3 |
| Quick hedges, and the mark not paced | 10.8 | 24.3 | 38 | 7.6 | 2.7 | 3.3 |
| That, with a beat of 4 ms | 14.0 | 38.8 | 58 | 9.5 | 3.0 | 3.7 |
| That, with a beat of 6 ms | 10.7 | 28.6 | 38 | 8.5 | 2.9 | 3.6 |
| That, with the nodes in two lanes instead of eight | 11.5 | 28.3 | 31 | 7.8 | 2.8 | 3.0 |
| That, in one lane, with receipts and refusals on a beat | 11.5 | **22.9** | **27** | 7.8 | 2.2 | 2.9 |

From here on the members' cores include Raft's. The disk is limited by the number of its syncs, so a shorter beat loses, and syncs that come together win.

### The scheduler, in memory at 200,000 writes/s

"Waiting" is the time that the `frames`, log and marks' threads spent waiting for a core, in seconds a second.

| | p50 | p99 | Whole | Waiting |
|---|--:|--:|--:|--:|
| As it was | 9.8 | 20.6 | 32 | 6.7 |
| Quick hedges, and the mark not paced | 9.8 | 24.2 | 26 | 6.5 |
| That, and a slice of 0.1 ms for those threads | 9.8 | 22.2 | 25 | 5.0 |
| That, and instead nice 10 for the others | 9.5 | 20.3 | 20 | 4.2 |
| The slice and nice 10 | 9.3 | 20.3 | 22 | 3.7 |
| **The slice and nice 5** | 9.1 | 20.5 | 20 | 3.8 |
| The slice and nice 10, with rounds to all three members | 9.1 | 18.4 | 20 | 3.9 |
| The slice and nice 10, with reads on the beat and one reader | 9.0 | 20.1 | 21 | 3.3 |
| The slice and nice 10, with a beat of 4 ms | 9.1 | 23.6 | 34 | 7.0 |

With 17 nodes on eight full cores, the slice and nice 10 took the p99 from 27 ms to 15, and the slice alone to 26. `SCHED_BATCH` for the others gained nothing.

## What was built

- **Hedges follow the usual wait** (`Patience`). A barrier had waited 10 ms for a paused member, a mark 40, and a frame up to 16 for its follower. They now wait two or three times the usual, and at least 2 ms.
  Their timers are taken back when the answer comes (`Alarm`). The gain is within the noise of the median turn. It is meant for the 7 to 20 ms of a member's collection.
- **A burst's mark does not wait for the gap between rounds.** Its phase fell from 1.0 ms to 0.5.
- **All nodes have one beat.** [Lanes](beat.md) were chosen before there were marks. A thread sends in the order of the nodes' names, which keeps each node's burst short.
- **The beat halves only while a node answers within 3.6 ms**, and returns above 4.4. At the old limits some clients halved it and some did not, which is most of the first table's first 0.9 cores.
- **The warden ranks threads** (`ThreadRanks`), with the slice and nice 5. Unlike the trial it names the threads to lower, so Raft, HTTP and heartbeats stay ordinary. Only a crowded local cluster has a warden.
- **A steady flow of receipts is committed every 30 ms** (`ReceiptPace`). That adds up to 30 ms to a completion, and nothing to an erasure that comes alone on an idle cluster.

### What is not known

A run on the disk at 200,000 writes/s was to time the one beat's order, the receipts' beat and the wait for a burst, each alone. Its host spoilt it.
So **the order and the receipts' beat have no figure of their own**, and the one beat has been compared with lanes only at 100,000 writes/s, together with the receipts' beat and one for refusals that was not built.
It makes every node busy at the same moment, which may cost more at higher rates. Compare it with lanes there first.

The warden's own list of threads has not been timed on and off. One quiet run of the whole `main.json` on the disk at 200,000 writes/s, with all of the above but the receipts' beat, and other changes to the disk's use, had a p50 of 16 ms and a p99 of 153.
Its first ten seconds had 63 to 413 ms, and 13 of its 50 were within 25.

The rise from 84 to 97 CPU-s a million in [the earlier trials](measurements/write-path-trials.md) was not taken apart either. In memory the same code took 89 once it was warm.

## One barrier, after the log, was rejected

Judging by the fences that the node has, logging, and passing one barrier with the mark saves about 0.9 ms at the median and 2.5 in the tail. Across zones it would save one of a write's two round trips.

For erasures it can be made sound. A write that the late barrier refuses is like one whose answer was lost and which is sent again: it is refused, hidden and swept. The primary's engine would have to wait for the barrier,
or a slow read could show the row. Writes that the node would refuse would have to wait for it too, since it may bring a reopening.

**But a barrier also brings revoked tokens**, and a node that was cut off [learns of them before it serves](../docs/securing.md#revoking-a-token). No sweep removes a revoked token's write.
Leaving the frame uncommitted is not enough, because a follower has it and a takeover would commit it. It would take a lease on the list of tokens, or a record that undoes a frame. Neither was modelled.

## Not built

| Change | Gain | Why not |
|---|---|---|
| A member holds its answer until the mark is synced | About 0.15 cores, by arithmetic | The rest of that row's gain is the sync's own thread. Syncing on the `frames` thread would let a hung disk stop reads. |
| A replica's reads share a barrier each beat | 0.5 to 0.7 cores | 3 to 4 ms more for each read, and the node must first learn that it is crowded |
| One reader for a round's reads | About 0.15 cores, by arithmetic | A read that waits for the disk holds up the rest |
| Unix sockets between processes of one machine | Perhaps 0.5 cores | No deployment would gain |

## Wrong guesses

- That long tasks on the `frames` threads made the tail. Those over 1 ms of CPU were 0.2% of a primary's time.
- That TCP's pacing held large frames back, since the machine uses BBR. The least pacing rate of a busy connection was 4.8 GB/s.
- That idle cores mean no queue for a core. The beat wakes dozens of threads at once.
