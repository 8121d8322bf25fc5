# The write tail with three copies

## The problem

After [the rounds](rounds.md), three copies still had no capacity. At 200,000 writes a second the worst store's p99 was 90 to 246 ms, against a gate of 25.
Nobody knew at which lower rate the gate held, or which part of the cost was fixed.

**The changes below did not give it one.** The whole workload still [misses the gate](#the-result) at every rate that was tried.

## Method

A throw-away build read its settings from a file, so that one run could try three or four of them in turn, for 3 to 5 s each, several times. Every process
logged a histogram of each step for each second. A script changed the threads' scheduling from outside. [A patch](alternatives/thread-priorities-and-trials.patch) against `3f5b241e` has all of it.

Each trial is `main.json` with a smaller preload, its 20 s of warm-up and about 45 s of traffic, on an otherwise idle 32-vCPU EPYC virtual machine.
**Each is one run, and its history was not checked.** "Waited" is the core-seconds that the machine waited for its host. Cores include the generator.

The method has a flaw, which we found late. A run gets quicker as it goes, and its first three seconds were far the worst. So the setting that came first looks worse than it is.
Counts of messages and syncs do not suffer from that, and percentiles do.

The machine's memory was touched once before the runs. A first touch took about 30 µs a page there, because the host must find the page too.

## The cost is nearly fixed

One run, which waited 44, went through three rates in turn:

| Writes/s | p50, p99 in ms | Cores | Clients' batches | Barriers | Log syncs |
|--:|---|--:|--:|--:|--:|
| 50,000 | 10, 42 | 19 | 32,000/s | 5,400/s | 5,600/s |
| 100,000 | 14, 68 | 20 | 40,000/s | 4,900/s | 5,100/s |
| 200,000 | 22, 104 | 23 | 43,000/s | 4,200/s | 5,000/s |

So the gate held at no rate, and a further million writes cost only about 27 CPU-s. Barriers are timed one at a time on each copy, so their count is a lower bound.

Threads woke about 125,000 times a second. Even those with almost nothing to do ran for 70 to 130 µs each time, such as the authority's when it answered a barrier.
Most of that is user time. We take it to be cold caches, since 40 JVMs each have their own copy of the code.

## What was kept

| Change | What was seen |
|---|---|
| The optimising compiler starts after 750 calls, and not 5,000. | Code that runs once a round had stayed in its profiling form for 40 s. With all thresholds lowered, the p50 and p99 were 14 and 65 ms, against 17 and 80 in another run. The stores' loops took 4.2 cores, against 4.6. |
| A JVM stops to tidy its compiled calls every 30 s, and not every second. | In those same two runs, the pauses spent 151 ms waiting for threads to stop, against 564. The two changes were not tried apart. |
| A young generation of 176 MiB and four collector threads, in place of 64 MiB and two. | In three runs of 40 to 48 s, 15 to 20 pauses took over 10 ms. Before, 60 and 74 did in two runs, on a busier host. |
| One round for each of the clients' beats. The gate waits 1 ms for the rest of a burst, and reads wait for the next beat. | In one run, barriers fell from 4,000 to 3,300 a second, and syncs from 5,400 to 4,400. Loops and logs took 0.7 cores less. That trial also spaced barriers 4 ms apart, which was not kept. |
| Timed checkpoints and backups come at random times. | Most runs had a bad second or two about a minute after the nodes started, which is when all took their second checkpoint. The cause is inferred, and the change has no run of its own. |
| The bench disturbs its own first seconds less. | See below. |

Only the optimising compiler's thresholds were lowered in the end, so a start does no more quick compiling than before.

The larger young generation costs memory. It is for the authority and for stores that take writes, and is at most a tenth of the heap's limit. Replicas and hubs keep 64 MiB.
Waiting for the beat costs a read up to 4 ms more on a crowded primary, and a write 0.6 ms.

### The first three seconds

Nearly every run began with two or three seconds whose p99 was 100 to 350 ms. In a run of 60 s that alone misses the gate. Erasures begin then, so we blamed the nodes' cold code.
The compilers' logs of a small cluster pointed to the generator. In those seconds each node threw away at most a dozen optimised methods. The generator threw away 57, among them its
sending loop and its handling of replies. The first measured write had taken branches that the compiler had left out. The bench also fetched every node's metrics in that second.

The generator is now compiled with all its branches, and throws away 6. It also polled each replica about twenty times for one sample of its lag, and each poll needs a barrier.
It now waits 20 ms between polls, which can only overstate the lag. These changes mend the measurement, and users gain nothing from them.
They were not enough either, as the next section shows.

## The result

These are `testing/bench/capacity --copies 3` at `52086a06`, which runs the whole of `main.json` for 60 s and checks its history. There is one run at each rate, in this order.
The plan was to lower the rate until three runs passed, and none did.

| Writes/s | Waited | p50, ms | Worst store's p99 | Longest wait in the first 10 s, and in the last 10 | Servers' cores | GiB |
|--:|--:|--:|--:|---|--:|--:|
| 150,000 | 191 | 14.2 | 176 | 508, 80 | 16.3 | 26.7 |
| 100,000 | 94 | 11.2 | 139 | 251, 44 | 14.8 | 25.9 |
| 50,000 | 13 | 7.8 | 77 | 146, 68 | 14.1 | 25.3 |
| 25,000 | 31 | 6.8 | 27 | 103, 32 | 13.2 | 25.0 |

Every other gate held, with no violation, failed write or takeover. No run of the older code stands beside these, so they show no gain.
The host was busy in the first two. The syncs' p99 was also over 10 ms in the first three, where the quiet trials had 6 to 10.

Three quiet trials at 200,000 writes a second had looked much better, with a p99 of 17 to 30 ms in most seconds. They also had some of the settings that were not kept.
But one bad second in sixty decides a p99, and these remain:

- **The first seconds, when erasures begin.** The generator was only a part of that. In a small cluster each authority node loaded 130 to 210 classes then, and compiled over 200 methods a second for ten seconds.
- **The second in which the large subject is erased.** Its longest wait was 71 to 136 ms in all four runs, about three times that of the second before. The cause was not traced.
- **The fixed cost.** At 25,000 writes a second the servers still take 13 cores. Clients halve their beat when a node answers quickly, so the logs' threads wake more often there than at 150,000.

## Thread priorities, which were not kept

The tail is mostly a wait for a core, so we lowered every thread that no write waits for: compilers, engines, readers, compaction and all of each replica.
Each cell has the p99 in ms, and then how long a store's loop waited for a core each time, in µs. A star marks the setting that came first.

| Run | Waited | Unchanged | `nice`, with short slices for the loops | `SCHED_IDLE` |
|---|--:|---|---|---|
| 200,000/s, before any change | 13 | 80*, 337 | 65, 146 | 42, 61 |
| 200,000/s, compiling sooner | 16 | 65*, 209 | | 23, 33 |
| 200,000/s, folders in memory | 3 | 20*, 142 | | 12, 33 |
| 200,000/s, most of the changes above | 4 | 26, 127 | 26, 80 | |
| 300,000/s, the same | 4 | 54, 193 | 104*, 133 | **24**, 40 |

`nice` shortened the waits and did nothing visible for the tail. `SCHED_IDLE` about halved the tail, probably because Linux counts a core that runs such a thread as free when it wakes another.
**It was the largest gain that we found, and it is left out.** In one run the machine had no spare CPU for a few seconds. A search store then fell 3 s behind, and
a node paused for 209 ms. Over a third of that run's pauses was spent waiting for threads to stop. A JVM can pause only once every thread has had a core, so one starved thread stops them all.
After 750 ms that is a takeover, and it would come just when a machine is overloaded. An unprivileged process cannot raise its threads again.

It could be made safe where nodes have that right. Each would lower its threads only while the machine has idle time, and a process outside the JVM would raise them again. That was not built.

## Also tried

| Idea | Result |
|---|---|
| The quick compiler alone | p50 38 ms and p99 184, in a run that waited 51. It saved 2.7 cores of compiling, and the other threads took them. |
| A beat of 10 or 12 ms | At 10 ms, a sixth fewer batches and syncs, and 0.7 cores less in loops and logs. The p99 was 22 ms against 21, and the p50 11 against 9.5. |
| Two or four lanes in place of eight | No difference in cores. |
| Clients send their reads on the beat, and the second follower is fed every 32 ms | Together, 4,000 syncs a second against 4,500. The run was too noisy to show more. The first needs more code in the client, and the second doubles a stall when a follower dies. |
| Zeros ahead of every log, so that no sync extends a file | At 300,000/s a sync took 0.9 ms, as it had at 200,000/s without them. |
| Five network threads in the generator, in place of eight | 0.4 cores less. It would limit runs at higher rates. |

## Two more tries at the bad seconds

These ran a shortened `main.json` at 100,000 writes a second, on another idle 32-core machine whose host was at times busy. Neither change was kept.

**Longer rests while a large subject is swept.** All 34 copies and replicas sweep it at once, each for a third of the time. With a tenth (`HUGE_MAX_REST_FACTOR` 9, and an even split at 2 ms), the subject
took 3.0 and 2.9 s, against 1.4 s in one run without. The longest wait in its first second was 113 and 108 ms, against 74. The next two seconds were ordinary, though the sweep went on.
So the cause lies in how that erasure begins, and not in the sweep's pace. The bench's own checks of that subject were not ruled out.

**A larger first size for class metadata.** In one run, a bad second came with remark pauses of 14 to 27 ms on four nodes at once. We took those for collections that loading classes had set off.
With `MetaspaceSize=192m` the worst store's p99 was 39, 188 and 88 ms, against 47, 50 and 106 without, in turn. The logs showed no such collection in either.
About three quarters of the marking cycles were begun by humongous allocations, which are arrays of 2 MiB or more. Their source is the next thing to find.

## Wrong guesses

- That a lower rate would meet the gate.
- That mending the generator would end the bad first seconds.
- That `nice` had failed earlier because each node is a session of its own. The bench's nodes already share its session.
- That the tail was all CPU. With folders in memory and nothing else changed but the tidying pauses, the p99 was 20 ms, where a run on the disk and a slightly busier host gave 80.
  The disk has one queue, and takes 17,000 requests a second. A sync sleeps about four times, and its p99 is 6 to 10 ms.
