# Hubs: hundreds of services on a few nodes

## The problem

A team could join only by moving to a built-in store, running PostgreSQL or Redis, or writing an agent in Java. The notes example, which is the smallest
such agent, has 326 lines. A company keeps personal data in hundreds of its own services, and a certificate that omits one answers no regulator. The target was 400
services under one certificate.

An agent for each would be 400 JVMs. Putting today's participants into one JVM was tried first: 100 of them took about 600 MB, 460 threads and 0.4 of a core when idle.
Each would also index every tombstone, which is 560 MB at 40 million. So the fences, the barrier and the threads had to be shared, and only the saga kept for each store.

## What is shared, and how

A participant had one class, `LifeCycle`, for both the node's business and the copy's. The copy's part is now `CopySaga`: receipts, saga and maintenance. A `Host` is a
participant with no rows that runs any number of them as `GuestSaga`s. It knows nothing of services, so a store node with many shards can use it too. A guest's
timers run on a `ClosableLoop`, a view of the gate's loop that drops its tasks when the incarnation ends.

| Choice | Alternative, and why not |
|---|---|
| Guests hear of a barrier only if it brought fences or orders. | Advancing each at every barrier would be 200,000 calls a second for 400 guests. This was reasoned, not measured. |
| The fence log skips a sync that an earlier one covered. | Every saga syncs the log before it sweeps, which would be 400 syncs for one erasure. |
| Each store's loops borrow a thread from an unbounded pool, one at most for each loop. | A fixed pool lets a few hanging services stop all the others. Java 17 has no virtual threads, and the saga's calls to a store block. |
| Each store has its own receipts, and a hub sends them in batches. | See [Sharing a hub](#sharing-a-hub). |

## In the authority

The hubs are one entry of the registry that is no store. Each hub thus has incarnations, a witness's mark, a release and a place in a recovery, with no new code for any of them. Leaving
them out of the registry looked simpler, but a hub would then not have learnt that the authority had been recovered.

A service is an ordinary store with one shard, whose node is only a name. Any hub may speak for it. It is no witness: 400 names that live and die with three processes would outvote
every real node. The list of services travels in the hubs' directives, so it reaches a hub with its barrier, and needs no new message. The service's address never goes to
the authority. Otherwise an operator's token could make a hub send a service's secret anywhere.

A service that is down cannot show its progress, and a start without progress reads as a restore. But only a started incarnation can report an error. So there is a
*blind* start, which says nothing of progress and can only report faults.

## Who sweeps

The mark makes any takeover safe, so the choice is only about cost.

| Option | Verdict |
|---|---|
| The mark as a heartbeat, as two agents use their store | A durable write a second in every team's database, and every hub polling every service |
| The authority assigns stores | It would need a failure detector, which it has nowhere else. |
| **Hubs poll each other's `/readyz`, and rank themselves for each store by a hash** | Chosen. Two hubs that cannot see each other take stores from each other, which is slow and safe. |

A hub counts missed polls and does not time them. Otherwise one that had been paused would wake to find everyone dead, and take every store.

A hub sweeps only what a majority of the authority has applied. A node with its own rows may act on one member's word, because its own gate has the fence by then. With two hubs, the second could
go on accepting a write that the guard refuses, and that refusal would never be audited.

## The guard

The lock was tried on MySQL 9.6, PostgreSQL 15 and MongoDB 8.3 before anything was built. An upsert leaked nothing in 3,500 races, at three SQL isolation levels.

| Variant | Result |
|---|---|
| A plain read | 80 to 266 leaks in 500 |
| `SELECT FOR UPDATE` on a missing guard | 33 to 263 leaks in 500 |
| A MongoDB upsert that changes nothing | 5 leaks in 500 |
| A MySQL sweep at `REPEATABLE READ` | It blocks a neighbour's insert. |
| MySQL's default collation | `Ann` fences `ann`. |

The first design accepted any higher guard as proof of a reopening. A service that answers generation 99 for everyone would then confirm every erasure with its rows intact. The hub now accepts only a generation that the subject has had.

## Joining

The first design swept every past erasure, which would put a guard row for each of millions of strangers into the team's database. No hub admitted a write before the service joined, so for those erasures nothing can be in
flight. They are counted first, and swept only if they have rows.

The first design also let a subject that was reopened before the join lose its rows, since they have no guard and so pass for generation 1. Now an operator decides. Three things followed that I had not foreseen.

- The hub is not the only one that deletes. A reopened subject's first write removes the rows under a lower guard. So every hub's gate refuses that subject until the store has confirmed its erasure.
- "New" must raise the guard and delete nothing, and the protocol has no such call. `/erase` with a limit of 0 does it. In MongoDB a limit of 0 means no limit, so `check-service` tests it.
- A restore brings the kept rows back under their old guard, and a write could delete them before the sweeping hub notices. I first wrote that down as a limit. It is a loss, so for those subjects each hub now counts before it
  accepts a write.

## Failing services

The saga repeats a failed batch in halves, to find one bad subject. Against a service that fails every call, 9,000 waiting erasures would be 18,000 calls. Against one that hangs, a batch of 512 would show no error for over a minute.
Treating every failure as a fault of the whole store would let a few bad subjects stop the rest. So `Breaker` lets 24 failures in a row through, which is enough to single out one subject, and then five a second. After a timeout
it fails the rest of the pass at once, and later sends that call's subjects alone.

The test of a MySQL service's outage then failed in two runs of CI, with 432 and 433 calls to `/erase` where it allows 200. The first guess was that the outage had lasted longer, but 12 s more
gave 42 calls. What mattered was whether the hub had the store open when the service went down. Then all 9,000 erasures failed once, and failed ones were retried 64 at a time, at three calls a pass.
A batch of retries that succeeds now doubles the next, up to 512, and any failure sets it back to 64. With the store held open, one run made 423 calls before the change and 105 after it.
That run also had the longer outage, and [a later one without it made 409](bugs/hub-1-backlog-in-small-batches.md).

Reading the code again found two holes in that. The patrol never sends a subject alone, so one timeout would have stopped it for good, and a suspicion now ends after a minute. And a service that always answers `more` failed
no check at all, so its sweep ran for ever with no error. `LongSweeps` now counts a subject's rows after 8 chunks, 16, 32 and so on, and demands that they fall.

The hub uses Jetty's HTTP client. It bounds an answer's total time and its size, for which the JDK's client needs code of our own.

## Measurements

`HubBenchmark` ran 400 services on three hubs, with 300 erasures a minute. The services were in memory in one other JVM, and one in twenty had a row of each customer. The machine had 32 cores and a load of 110 to 190 from other
work, and each figure is from one run. So the CPU times and the memory mean something, and the latencies are only a sign. The goals for latency are still to be measured on a quiet machine.

| Phase, with no earlier tombstones and 768 MiB heaps | Result | CPU of one hub | CPU of one authority node |
|---|---|--:|--:|
| The first 150 erasures | Complete p50 341 ms, p99 4,146 ms | 1.07 cores | 1.0 |
| The next 150 | p50 179 ms, p99 409 ms | 0.62 | 0.60 |
| Idle | | 0.08 | 0.05 |
| 150 erasures from the moment that one hub is killed | p50 200 ms, p99 2,219 ms | 0.83 | 0.48 |
| 2 million writes through one gate, 500 a call | 2.6 µs of CPU a write | | |

A hub peaked at 540 MB and 450 threads. One erasure costs a hub about 0.9 ms for each of its services, which is three HTTP calls. It costs each authority node 0.3 ms for each service's receipt.
That is the next bottleneck: at this rate every authority node spends over half a core on 2,000 receipts a second. One receipt for all of a hub's stores is the remedy.

A second run had 10 million tombstones and the default heap, and all 400 services joined at once. A hub peaked at 1.89 GB with 580 threads, also after it had taken over half of a dead hub's services. The goal was 2 GB.
The joins never ended in that run, since they are 4 billion counts, and they took all the CPU that the hubs could get. Meanwhile new erasures took 2.7 to 3.5 s at the median, and the gate passed a tenth as many writes.
Nothing paced a hub's backlogs against each other then. So the latencies with 10 million tombstones and no backlog are not measured.

## Sharing a hub

Those two runs led to two changes.

**Backlogs take turns** (`BacklogPace`). My first idea was to allow four backlog passes at once. But a pass mostly waits for its service, so four slow services would hold up the rest. What runs out is the hub's CPU, so the limit
is a rate, of 100,000 fences a second. That figure is a judgement, and was not tuned. Two things had to change with it.

- The lane for new erasures also worked down the backlog, 256 at a time, which would have gone around the pace. It now takes only fences that are newer than any it has taken.
- A burst of over 256 erasures would have waited behind a join's millions. So a paced backlog is taken newest first.

**Receipts travel together** (`ReceiptBatches`). A hub has one batch in flight. The authority still commits one change for each store, so no stored format changed, and each store keeps its own incarnation and sequence.
In `HostTest`, one erasure in 50 stores takes at most 3 calls, where it took 50. `HubBenchmark` has not been run since, so neither change has a measured gain in time or CPU.

## Backlogs on a busy hub

The pace of 100,000 a second did not protect new erasures. Five runs had 400 services join after 500,000 erasures, on a machine that other work kept at a load of 40 to 180.
New erasures took from 0.1 to 6.4 s at the median, and the gate's single call had a p99 of 6 to 368 ms. The worst figures came with the highest load.

I first suspected a full heap, since a hub had grown to 1.7 GB. Its live objects came to 38 MB. A profile of 15 s showed 114 young collections, with 2.2 s of pauses, and two things to change.

- **The rate did not fall when the hub was short of time.** Now at most four turns are under way at once. That is the idea that I had dropped above, with its flaw mended: a turn stops counting after 400 ms.
  The price is that a hub whose services are all slow gives only about 20,000 fences a second.
- **Most of the sampled allocations were in `Erased.of`.** It read a block of the fence log for each subject, in the sweep and again in the count, only to compare the id. A subject that is known to be erased, and has one entry in the index, needs no read.

The two changes were measured only together, in three alternating runs of `HubBenchmark -Dtombstones=20000 -Derasures=40`. The 32 cores were shared with other work. The load was 39 to 53, except in the last run after the change,
where it was 88 to 100. With 40 erasures, a p99 is the slowest one.

| 400 services on three hubs | Goal | Before | After |
|---|--:|--:|--:|
| Joining: one hub's CPU in 8 s of erasures | | 21.4, 22.9, 20.6 s | 15.0, 16.0, 12.4 s |
| Joining: complete p99 | | 463, 1,176, 364 ms | 626, 592, 1,025 ms |
| Joining: a single call's p99 | | 18.4, 13.7, 14.8 ms | 10.7, 8.9, 19.2 ms |
| Until all have caught up | | 29, 36, 29 s | 31, 30, 45 s |
| Afterwards: complete p99 | 2 s | 147, 113, 109 ms | 117, 100, 194 ms |
| The same, from the moment that a hub is killed | | 1,452, 1,524, 1,810 ms | 1,349, 1,556, 1,805 ms |
| A gate on 4 cores, millions of writes a second | 0.2 | 1.50, 1.59, 1.51 | 1.66, 1.87, 1.16 |
| A single call's p99 | 10 ms | 4.6, 2.8, 4.2 ms | 3.7, 2.7, 5.5 ms |
| One hub's peak memory | | 686, 674, 739 MB | 424, 464, 444 MB |

CPU while joining fell by about a third, and so did memory. These runs show no gain in the time of an erasure, and none of them was as overloaded as the runs that showed the problem.
The goal of 2 GB is for 10 million tombstones, which was not run again.

## Not done

- A hub that can reach the authority but not one service keeps that service.
- A cluster from `cenotaph up` cannot gain hubs.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A hub sweeps as many services at once as its machine has time for, and fewer when its timers run late. The newest erasures never wait behind a backlog. A backlog goes oldest first, but the erasures from before a service joined come last.

When a hub dies or hangs, the others take over its services within a few seconds. They hand them back when it returns. A hub also hands a service over after about ten seconds in which it fails to reach it, while another hub succeeds. You need not do anything. If a hub's machine is lost, start another under the same name.

A takeover is safe even if the first hub is still running. Each service keeps a *mark*, which is a random string that every sweep replaces. A new hub replaces the mark first, and the service then refuses whatever the earlier hub sends.

A reopened subject is live, so the answer `old` of `store reopened-rows` is refused under a legal hold, and until the holds are confirmed after a recovery. Under the brakes, the first `old` is only noted, and exits with 4. It must be given again after the grace period, and by a second person if approvals are on.

Either answer holds only for the data that you looked at. If a restore brings back rows from before it took effect, they are hidden and you are asked again. You are also asked again if the service changes hubs before the answer takes effect.

| The error says | Cause |
|---|---|
| `could not connect`, `failed in TLS` | The service is down, or its address or certificate is wrong. |
| `got no answer within 10 s` | The service hangs, or one subject takes that long. The hub then tries those subjects one by one. |
| `answered 401` | The service expects another token. |
| `answered 500` | The service's own log has the reason. One cause is a write that has held its subject's lock for over 2 s. |
| `answered, but "rows" is not a whole number`, and the like | The service does not follow the protocol. |
| `The verifier found 2 rows after the sweep` | The service's `delete` misses rows that its `count` sees. |
| `unclassified table`, `must add to its delete and count` | The named tables are not accounted for. |
| `their count does not fall` | The service's `delete` reports rows that it did not delete. |
| `guard is below its tombstone`, `guard is above`, `does not keep the mark` | The service does not keep its part of the fence. |
| `rows are newer than the erasure` | A recovery of the authority has forgotten a reopening. Reopen the subject, or run `cenotaph delete-newer-rows`. |
| `cannot read crm.json` | That hub lacks the file. |

If the hub cannot read the mark twice in a row, the store is shown as `faulty` and an alert is raised. The hub tries again every second.

A service that returns to thousands of erasures gets one call to delete at a time, with up to 512 subjects. One that fails every call gets at most five such calls a second. `store pause`
and `store limit` work as for any store.

The hub reads the mark every second, and sees that it is an old one. The service's record of finished erasures was restored with it, so the hub knows which to sweep again. The gate hides the restored rows meanwhile. The certificates of those erasures list the restore. A failover that loses commits is noticed in the same way. The hub also replaces the mark every 5 s, so a restore shows even if it crosses no erasure. A shorter loss leaves no trace, so an erasure that a service confirms never says `nothing_found`.

A hub's patrols share about 25,000 counts a second, so a pass over 10 million erasures in 200 services takes about a day. Meanwhile the newest 4,096 erasures are counted every ten minutes, the newest 32,768 every 80 minutes, and so on. A pass that an erasure waits for, after a lapse or a recovery, goes as fast as a backlog.

The hub confirms an erasure when it counts zero rows under the tombstone's guard, or finds the guard of a later reopening. For an erasure from before the service joined, zero rows are enough, and no guard is set.

- Two hubs that reach the authority but not each other take services from each other about once a second. Erasures then take longer.
- A recovery of the authority with no surviving disk or backup learns the services from the hubs. It forgets their chosen hubs, and may ask again about reopened subjects' rows.
