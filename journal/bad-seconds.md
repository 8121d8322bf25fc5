# The bad seconds of three copies

## The problem

The gate allows 1% of a store's writes to take over 25 ms. That is 0.6 s of a run of 60, so a few bad moments decide it. The first measured seconds, and the one in which the large subject is erased,
were two to ten times worse than the rest, even with folders in memory. We had blamed cold code, and had not traced it.

## Method

A throw-away build counted the slow writes of each shard for every 50 ms. Beside them it set every JVM's pauses and class loads, the compilers' CPU, and how long each network thread ran and waited for a core.
The runs are `main.json` with three copies at 200,000 writes/s, in memory, on a quiet 32-vCPU machine. **There is one run of each setting**, so they choose what to build and prove no small gain.

Profiles and counts come from smaller clusters on 8 cores of a busy machine. There, equal stores in one run had different options, which makes their CPU comparable.

## Where the slow writes were

In a whole run of 50 s, 1.14% of the writes were slow, and the worst store's p99 was 26.5 ms.

| When | Share of the slow writes | What happened |
|---|--:|---|
| The first 300 ms | 23% | The first erasure, and the bench's first export and counts. Each queue and workers' store loaded about 40 classes. |
| 350 ms, from 0.8 s | 17% | Probably the first erasure that met writes in flight. In small clusters, followers then refused replayed records for the first time. |
| The large subject's first 450 ms | 20% | Every copy began to sweep. The servers took 25 cores in place of 20. |
| One pause of the generator | 5% | 19 ms |
| Thirty short spells, and the rest | 35% | Not taken apart. The stores paused 590 times, for 4 ms at the median and 21 at most. |

**No node stalled by itself. All of them woke at once.** In the first three rows the busiest network threads of the generator, the authority and the stores each waited for a core for 30 to 45% of the time, against 6 to 13% just before.
In the profiles, no loop spent over 16 ms of any tenth of a second on loading, linking and interpreting. But a first erasure costs each of 37 JVMs about 80 ms over several threads, and half of that is compiling.
So the cure is to let the loops go first, which is [the warden's](idle-threads.md) job.

## The compilers' options change little

They took 4.2 cores in the first ten measured seconds, and 1.5 in the last. These runs had a shorter set-up, so their code was colder:

| Options | p50, p99 in ms | CPU-s a million | The host took, cores |
|---|---|--:|--:|
| As they are, with no warden | 10.9, 45 | 93 | 0.4 |
| Java's own thresholds | 10.9, 43 | 97 | Under 0.5 |
| The quick compiler alone | 16.5, 84 | 103 | 1.1 |

With the quick compiler alone on the authority and the 21 least busy nodes, a whole run had 1.81% of slow writes. The compilers took two cores less, but the authority's network thread was 55% busy in place of 38%.

These are thousandths of a core for a key-value node, compilers and the rest together, over the measured minute. Compare only within a column.

| Options | First run | Second run |
|---|--:|--:|
| As they are | 180 | 325 |
| Java's own thresholds | 188 | |
| Those, with Java's own inlining | 211 | |
| Everything compiled six times sooner | 209 | |
| The quick compiler alone, and the same ten times sooner | 184, 170 | |
| No profiles, and optimised twenty times later | 184 | |
| Unprofiled code whenever the optimiser is busy | 186 | |
| The optimising compiler alone | | 335 |
| The serial collector, whose barriers are smaller | | 319 |
| Rare branches left out, and the same with the serial collector | | 320, 314 |
| No loop optimisations | | 321 |
| More inlining in the quick compiler | | 330 |

What one option saves in compiling, it pays in slower code. A method is compiled when its calls reach a threshold, and methods' rates spread over many powers of ten. So any threshold leaves work for every part of the first minutes.

## What was changed

**Marking's pause was nearly all a search for classes to unload.** On a search node that took 18 to 25 ms of a pause of 19 to 30, and a node has none to unload. The node also began a marking every 2 or 3 s.
Our options keep a heap half full, and G1 marks from 45% until it has seen three mixed collections. Now a marking begins at 60%, and on Java 17 it unloads nothing, except in a hub.
The sweeper of compiled code ran every second or two for 10 to 26 ms, and now waits for forty times as much to sweep.

| On a busy machine | Before | After |
|---|--:|--:|
| The remark pause of a resting key-value node, median and least of 12, in ms | 26, 11 | 1.2, 0.9 |
| Remark pauses of three equal search nodes in one overloaded run, two with the old threshold | 3 and 5 | 1 |

**The whole cluster was not timed with these options alone.**

**A young generation of 448 MiB was tried with those options, and rejected.** The stores paused 228 times in place of 590, but for up to 55 ms, and 2.54% of the writes were slow.
That was another machine, where an append log's pause spent 12 ms in the kernel in place of 1. We take that for first touches of pages, of which a larger heap has more.
The least busy nodes also collected so seldom that each pause took 30 to 50 ms.

| Also changed | Why |
|---|---|
| The generator measures warm-up's writes too, and throws the figures away. It reads the threads' counters 3 s earlier. | That code first ran in the first measured second, and was compiled again when the large subject's window opened. Users gain nothing from this. |
| A node counts as idle only if it has admitted no write lately. | A search node's sweep held up its engine for 200 ms. It then took itself for idle, counted the whole subject, and swept with no rests. |
| The gate keys replayed refusals by a pair, and not by a record. | A record's `equals` and `hashCode` are generated at their first call, which was on the loop. |

None of those three was timed by itself.

## Not built

| Idea | Why not |
|---|---|
| Load the product's classes when a node starts | About half of the late ones are lambdas, which Java 17 links only when they run. A takeover costs the new primary's loop about 90 ms, and loading and linking are a third of that. |
| A node rehearses an erasure on scratch data | The bench's set-up has already erased 100,000 subjects. What is new afterwards lies between nodes, or belongs to the bench's own checks. |
| Compile string concatenation without bootstraps | A node generates about 165 classes of that sort in its life, and at most five of them once erasures begin. |
| JDK 25's cache of profiles | It holds no compiled code, and the product must run on Java 17. It was not measured. |

## What is left

The warden's ranks and the options above came too late for a traced run, and the warden has still not been timed on and off with all else equal.

On the disk the first seconds are far worse. One quiet run with all of this had a p99 of 413, 315, 150, 127 and 111 ms in its first five seconds, while the disk's own syncs took at most 11.
It had only six idle cores. Every erasure also has each node sync its witness mark and its progress, so both the cores and the disk are suspects.

## The first seconds, taken apart

The measured time, the erasures and the bench's checks of them all began in the same instant. A throw-away bench began them 5 s apart, on the disk of a quiet machine, in one run at each rate. These are the p99 of that second, in ms.

| What began | 25,000 writes/s | 100,000 writes/s | Classes that the store nodes loaded |
|---|--:|--:|--:|
| The measured time | 16 | 31, with a slow disk | Almost none |
| Erasures | 18 | 56 | 150, and 400 more at the higher rate |
| The bench's reads and exports of erased subjects | 17 | 20 | Almost none |
| Its counts on every copy | 20 | 25 | 1,060 |
| The large subject | 41 | 60 | 60 |
| All but the last together, in another run | 41 | | 1,250 |

So the bench's own first counts were most of the loading, and at the lower rate only the coincidence hurt. The bench now checks set-up's erasures in the same way during warm-up. Its erasures still start when warm-up ends.
That change alone was not timed against the old bench. With it, the first second still had 42 to 56 ms in two quiet runs.

### Where a slow write's time goes

These are means of the slowest 5% of sampled writes, in ms, at 50,000 writes/s on the disk of a quiet machine. The last column is the busiest member's `frames` thread, in per cent of the time.

| When | Client's beat | Barrier | Frame and own sync | Follower | Mark | Running, and waiting for a core |
|---|--:|--:|--:|--:|--:|--:|
| The first half second | 6 | 16 | 3 | 7 | 8 | 40, 24 |
| Seconds 20 to 38 | 6 | 3 | 2 | 1 | 4 | 36, 8 |
| The large subject's first 0.6 s | 8 | 14 | 2 | 6 | 15 | 35, 29 |

The limit is one beat, two loopback round trips and one sync, which is about 9 ms at p99. The tail is the two trips to the authority, and not the log. A member's loop waited for a core although twelve were idle on average, because the beat wakes everything at once.
When the host took seven cores, that loop ran for 17% of the time and waited for 78%, and the barrier alone took up to 170 ms.

### Real-time priority, which was not kept

A [script](alternatives/first-seconds-and-real-time.patch) changed the threads' scheduling every second, in turns within one run, with no large subject. Each figure is the p99 of the median turn, in ms. Compare only within a column. The first column's host was busy for a while.

| Threads on the path | Disk, 100,000/s | Memory, 200,000/s | Disk, again | Memory, again |
|---|--:|--:|--:|--:|
| As they were | 27.3 | 17.3 | 27.4 | 21.4 |
| `SCHED_RR` for the members' | 38.5 | 27.0 | | |
| For the members' and the stores' | 33.8 | 19.2 | | |
| For the generator's alone | | | 34.4 | 26.3 |
| For all of them | 25.1 | 13.4 | 25.4 | 14.0 |
| Nice -15 for the servers' | 34.5 | 16.8 | | |
| Nice -15 and the short slice for all | | | 26.4 | 18.0 |
| **The short slice for the generator's too** | | | 26.3 | 19.0 |

Raising only some threads is worse than raising none, probably since they push aside the others on the same path. Raising all gains a third in memory and little on the disk.
But over 40 real-time threads on 32 cores could starve heartbeats and collectors under overload, and that was not tested. So only the last row was built: the warden had left the generator's loops out.

## Wrong guesses

- That the member's loop, which every write passes twice, would gain from going first by itself.
- That one cold path blocks one thread for 100 ms.
- That the large subject sets off checkpoints. Those in its second were timed ones.
- That a cheaper way to compile was waiting among the options.
