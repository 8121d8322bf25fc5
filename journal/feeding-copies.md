# Feeding followers, replicas and engines

## The problem

With three copies at 200,000 writes a second, 0.3.0 had a p99 of 84 to 255 ms and used 101 CPU-s a million. Followers and replicas are 27 of
the 40 processes. No method was hot. The cost lay in many small steps, each of which woke a thread with cold caches.

## What changed

The rates in this table follow from the code. They are not measurements.

| Step | Before | After |
|---|---|---|
| Noting a commit in the spool (`ConfirmedMark`) | A system call, under a lock that network threads took | One store to a mapped page, and no lock for readers |
| A follower takes a frame and answers | Three threads wake: network, log, network | The log's thread does all of it |
| The second follower's messages and syncs | One for each frame | About 60 a second, while the first is on time |
| A primary's engine | A batch for each frame | Every 25 ms, or at once for a read, a take or 4,096 records |
| A follower's engine, with its barrier | Every 50 ms | Every 100 ms, and at once after a quiet spell |
| A replica's message, sync, barrier and batch | Every 25 ms | Every 150 ms, or every 512 KiB |

The first and last rows aim at the two causes of [the regression with one copy](one-copy-regression.md). **No change was timed by itself on a quiet machine.**

### All of them together, with one copy

The command was `testing/bench/quick --copies 1 --writes-per-s 500000`, on an otherwise idle 32-core EPYC virtual machine. The two commits took turns, three times each.

| | Before (`9ae50b4c`) | After (`3e50cf82`) |
|---|---|---|
| Write p50, ms | 18.1, 12.4, 11.6 | 11.6, 11.7, 11.1 |
| Worst store's p99, ms | 1,849, 73, 50 | 55, 75, 55 |
| Server CPU-s a million | 39.1, 37.0, 36.2 | 35.9, 36.1, 35.6 |
| Cores of the replicas' `engine` and `follower` threads | 2.04, 1.57, 1.52 | 1.29, 1.29, 1.29 |
| Cores of the primaries' `engine` and `log` threads | 3.26, 2.87, 2.84 | 2.63, 2.63, 2.59 |
| Replica lag p99, ms | 135, 81, 70 | 204, 230, 202 |

The threads that changed save about half a core. The whole gain is about 2% of the CPU, and three runs show none in the tail. The price is replica lag.
We had expected to end the regression here, but the commit before was already as quick as 0.2.0 in two runs of three. It has the rounds, the new client and reused segments.
No such comparison was made with three copies, so the gain of the followers' changes is not known.

### The mark

Copying the whole record into a mapped page would not do. A kill can land between two stores, and the mark must be exact after a crash. So the
file has a whole mark, which is written once an epoch, and one aligned word with the distance from it and a checksum. The page gets its block
from an ordinary write. A full copy-on-write file system could still fail a later store, which the JVM reports as an error. That was not tested.

### One thread for a follower

Netty ties a socket to a thread, and the server cannot know whose frames a new connection will carry. So the follower dials, from its log's thread.
Heartbeats must still be heard while a disk hangs, so they also go over the first connection once the second has been silent for 150 ms.
Our first version always sent both, which doubled an idle shard's messages.

### Who is first

The follower whose answer last committed something is first. That needs no health check, and never picks a copy that does not count. The first
is late after twice its usual time, and at least 3 ms. A fixed limit would switch the saving off just when the disk is busy.

The simulation found one cost. A primary with a slow disk handed its shard over, and that took two epochs. A follower that is behind the other loses
its claim, and feeding in groups makes that the usual state. So a successor is now fed first, and a slow primary gives way only to the follower in front.

## Where a follower's time goes now

One key-value shard took 36,000 writes and 600 reads a second from 64 clients, with 100,000 tombstones. These are CPU samples of 2 ms, over the
processes' second 20 s. It is one run on a busy 32-core machine.

| | Primary | Follower | Other follower | Replica |
|---|--:|--:|--:|--:|
| Whole process | 13,958 | 5,349 | 5,608 | 7,965 |
| Compilers | 3,987 | 1,801 | 2,157 | 3,252 |
| Applying batches | 758 | 533 | 502 | 486 |
| Writing and syncing its log | 529 | 359 | 356 | 203 |
| Sending on sockets | 1,941 | 251 | 237 | 437 |
| Fence look-ups before logging | | 79 | 101 | 74, counted in its log |
| Fence look-ups before applying | | 89 | 80 | 82 |
| Copying and parsing the frames port's messages | 229 | 150 | 120 | 87 |
| Decoding records | 63, counted in applying | 44 | 42 | 33 |
| Reading the log back | 34 | 40 | 45 | |
| `ConfirmedMark` | 11 | 8 | 8 | |

The two followers spent as much as each other on syncs. Either they took turns at being first, or the first was often late. We did not find out which.

## What the design asked for, and was left out

| Idea | Most that it could save | Why not |
|---|---|---|
| Skip look-ups if the node holds exactly the fences that judged the frame | 3% of a follower | At five erasures a second the positions often differ. It also needs a proof that both nodes have one history. |
| Replay with no barrier | Ten barriers a second | A copy may replay only once it has [every fence that its progress names](move-model.md). The barrier gives that for nothing. |
| Frames with no protobuf or call layer around them | 3% | It needs a second way to authenticate and revoke a connection. |
| Engines take frames from memory, as bytes | 2% | The page cache already is that memory, and follows cuts and purges by itself. |
| Replicas log to the write log's segments | 2% of a replica | It would be one implementation instead of two, and might take fewer new disk blocks. It needs a migration, and is still worth doing. |
| Hurry the engine for a sweep's drain | 25 ms of an erasure | The gate would have to know the engine's queue. |

## A busy primary is not a dead one

On a machine with six times more runnable threads than cores, a run with two frozen primaries gained four epochs. One primary resigned 0.8 s after
the claim against it, so it cannot have been in its pause of 4 s. Heartbeats leave from the loop that also serves every client.

| Option | Why not, or why |
|---|---|
| Wait longer than 750 ms | Every frozen primary would cost that much more. |
| Send all heartbeats from another thread | A hung loop would then lead for ever. |
| **Repeat the last heartbeat from another thread, for up to 2 s** (`Pulse`) | The protocol already allows doubled messages. It sends nothing while the loop is on time. |

To check it, a debugger held a real primary's network threads. Without the pulse, both holds of 1.5 s caused a takeover. With it neither did, and a hold of 5 s still did.

This covers a busy loop. It does not cover a pause of the whole process, which nobody can tell from a freeze.

The goal of 1 s for a frozen primary was not shown. On that busy machine the longest wait was 1.5 s at 1,000 writes a second, and 2.9 s at 36,000.
One suspect is that a follower has never run the primary's code, so it meets the whole backlog in the interpreter.

## Restored replicas of three copies

A cut-down `restored-replica.json` kept its 108,000 erasures and four faults, with one shard of three copies, two replicas and 10,000 writes a second.
One run, at a load average of over 100, had no violation, failed write or takeover. The restored replicas recovered in 43 and 36 s.
One write waited 16 s, outside the faults' windows. The burst of erasures is the suspect, and the cause was not found. The whole workload was not run.
