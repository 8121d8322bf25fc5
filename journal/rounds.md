# Rounds of bytes on one loop

## The problem

With three copies, 0.3.0 had no capacity. At 200,000 writes a second its worst store's p99 was 84 to 255 ms, against a gate of 25. No method was hot. Server threads woke
103,000 times a second, and each waited about 350 µs for a core. On the primary a write crossed the `frames`, `gate`, `log` and `copy` threads, as a protobuf message,
two strings, a `Write`, a `Stamp` and a `Change`.

A prototype with one loop and one sync thread for each copy reached a p50 of 4.1 ms and a p99 of 8.7, for 33 CPU-s a million. It had no reads, jobs, sweeps, audit or Raft.

**The product did not reach that.** This file says what the primary's part of the change gained, and where the rest went.

## The design

| Choice | Alternative | Why |
|---|---|---|
| A packed write is a kind byte and then a log record's body. | Log the batch whole, and zero its refused records, as the prototype does | No stored format changes, and purges and replays stay as they were. It costs one copy of each write. |
| The bytes travel in a field of `WriteBatch`, through gRPC's call layer. | A kind of frame that bypasses that layer | In the profile below, parsing messages took 3% of the loop and the interceptors about as much. They carry revocation and the memory limits. |
| A write with an idempotency key, an upload or a flaw is still an object. So is one whose subject was ever erased, while it is judged. | Bytes everywhere | The rules for refusals and keys stay written once. |
| Gate and control loops share a `frames` thread. | Keep heartbeats on a thread of their own | A follower receives heartbeats on that thread anyway. When its election timer stalls with it, it does not blame the primary. |
| No frame is made while another waits for the disk. | Make a frame in every round, and sync several at once | I built the second first. With a lease nothing spaces the rounds, so every batch could become a message to each follower. |
| An upload ends its frame, and the log's thread publishes that frame. | Publish it from the loop | Moving the file in takes a sync. With several uploads behind one log sync, a simulated primary took its disk for eight times slower than its followers', and gave up its shard. |

## What it gained

These are `testing/bench/quick --copies 3 --writes-per-s 200000` on a quiet 32-core EPYC virtual machine, alternately. The client still sent messages, which the node packed.

| | Before (`6431e803`) | Bytes and one loop (`8934b1f9`) |
|---|---|---|
| p50, ms | 73, 59, 57 | 33, 51, 23 |
| Worst store's p99, ms | 349, 259, 228 | 164, 220, 139 |
| Server CPU-s a million | 111, 109, 109 | 105, 94 (in a slow spell of the disk), 106 |
| The stores' `frames`, `gate` and `copy` threads, cores | 4.7, 5.2, 5.7 | 4.8, 4.4, 5.1 |

The design had estimated a gain of 2.5 cores, and it was under one. The bytes and the single loop were not measured apart.

With the followers', the disk's and the client's changes too (`c71c1c3e`), three runs gave a p50 of 66, 30 and 13 ms, a worst p99 of 1,074, 328 and 90, and 107, 108 and 103 CPU-s a million.
The machine waited 85, 9 and 2 core-seconds for its host. In the last run the barrier's p99 was within 25 ms, and those of the sync and of the loop's delay within 10. That points to the CPU and not the disk.

Three later changes were made from profiles or from reading, and **have no measurement of their own**:

- A job's ack waited for a follower to confirm the lead, and then needed a frame and three syncs of its own. It now rides the round that passes it.
- Looking for each write's earlier refusal took 7% of a loop at 500,000 writes a second. It is now done once for a batch.
- Each call hashed its token again, which took 1 to 3% of a loop. A frames connection now does that once.

## Where the loop's time goes

These are CPU profiles from a machine that had other work, so only the shares mean anything.

One primary with 64 clients and 45,000 writes a second spent 58% of its loop in the kernel. Sending took 45%, and over half of that was waking the receiver's thread.
Checking, judging and framing together took about 14%. A batch there has about three writes. So the cost is for each message, and **I was wrong to expect much from removing each write's objects**.

Across all the stores of `main.json`, at 100,000 writes a second, the profile is flat. Netty and its system calls took about a third. Reads and counts took about 15%, writes 10%,
followers' replays 6%, and ticks 5%. After 20 s of load, about half of the samples in Java were in code that the optimising compiler had yet to reach.

## Spacing the rounds further

Whatever is saved is spent on smaller batches, so I tried fewer rounds. [A patch](alternatives/rounds-spaced-further.patch) sets the clients' beat and the gap between barriers. It can also
make that gap three times the barrier's round trip, between 2 and 6 ms. Each row is one run, with a first version of the followers' grouped replays. "Waited" is the core-seconds that the machine waited for its host.

| Beat | Gap | p50, ms | Worst p99 | CPU-s a million | Stores' loops: cores, wake-ups a second | Waited |
|---|---|--:|--:|--:|---|--:|
| 8 ms | 2 ms | 22 | 119 | 111 | 4.7, 16,700 | 68 |
| 4 or 8, unchanged | 2 | 415 | 1,266 | 101 | 3.2, 4,700 | 356 |
| 4 or 8 | By round trip | 201 | 822 | 106 | 3.6, 6,400 | 275 |
| 8 | By round trip | 117 | 563 | 108 | 4.0, 8,000 | 158 |
| 8 | 6 | 163 | 667 | 107 | 3.7, 6,700 | 180 |
| 12 | 9 | 16 | 99 | 87 | 4.2, 18,100 | 0 |

The latency follows the host's noise exactly, so the runs do not rank the variants, and none was kept. The last row still says something. With rounds 9 ms apart and a third of the machine idle,
the loops took 4.2 cores and the p99 was 99 ms. So fewer rounds alone will not reach the gate. [An earlier try](replicating-the-log.md#fewer-larger-rounds-did-not-lower-the-tail) found the same.
The bench now reports `waits_ms`, to show whether the barrier, the sync or the loop makes the tail.

One barrier for all of a node's copies was not built. A node of `main.json` has at most two copies, and a follower now asks for about ten barriers a second, where a primary asks for hundreds.
It will matter when one node leads many shards.

## Overload

This rule was later [replaced](peak-takeovers.md).

A write is answered before its engine has it. So a store that fell behind used to accept writes until 192 MiB waited, and every read and sweep then waited for all of them.

| Rule | Verdict, by reasoning |
|---|---|
| Turn away whatever has waited 100 ms | A slow sync, a takeover or an authority's restart would fail writes that now only wait. |
| Always keep the engine's backlog short | Every checkpoint and compaction would show in the writers' p99. |
| Hold writes back by the age of the oldest unapplied one | All that has waited is then admitted in one lump, and the lumps grow. |
| Shed every caller alike | A bulk loader keeps 65,536 writes in flight on purpose, and would lose them for no gain. |
| **Limit the backlog only once it is worth a second and has grown for a second of steady work. Slow a few callers down, and shed a crowd.** | Chosen (`Overload`) |

The price is that nothing is shed for the first second or more of a burst. `OverloadedGateTest` offers three times the capacity in simulated time. The store works at its full capacity, the excess is turned away within
100 ms, and a stall of 4 s costs no write.

A burst on a machine with no CPU to spare showed a second queue. The node had a fraction of a core, its loop's timers ran seconds late, and most writes failed, though no answer was wrong. One turn could read up to 1 MiB from every client before it ran them, and it now reads each app's socket once.
For the same reason, the gate passes a long queue in turns of 1,024 requests.

I repeated that burst once, on the same shared machine while it had cores to spare. One search node with 32 clients was offered 180,000 writes a second for 15 s, and the generator retried each `Overloaded`.
The node stored 121,000 a second. Reads had a p99 of 1.4 s and erasures of 1.9 s, and no answer was wrong. After 22 million retries, 380,000 writes had failed, and the run ended before it had settled.
So the goals of erasures within 1 s and of recovery within 2 s were missed there. No run of the old gate stands beside it, and `overload.json` has not been run on a quiet machine.
