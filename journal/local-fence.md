# The local fence

## The problem

Each write of a fenced service asked a hub, which asked the authority. In an adoption trial, 1,327 payments in a row failed while the authority was down for a minute. The guard's exclusive lock also made a busy merchant 3 to 16 times slower.
There are about 200,000 writes for every five erasures, so the erasure should do the waiting.

| Option | Verdict |
|---|---|
| A lease, as built-in stores have | Rejected. It ends, so payments still stop, and it needs a clock. |
| Accept writes in an outage and sweep again | Rejected. It gives up the first promise. |
| **Go by the guard, and acknowledge only once it is set** | Chosen. The promise holds as written. |

## What the model decided

`testing/models/localfence.pml` came first. Its two sound searches have about 540,000 and 180,000 states. A search with three fences, three changes of mode and two losses did not end in 100 s, and is not run. Each of these simpler designs has a counterexample:

| Simpler design | What breaks it |
|---|---|
| Vouch for a database that has all that was *reported* | A guard is set, a failover loses it, the process is vouched for, and then the late report acknowledges the erasure. So a database needs every fence behind a barrier. |
| Note the server after the hub has answered | A failover comes between the two. |
| Stop waiting as soon as the operator chooses `gate` | A process that reaches no hub never hears of it. So the change goes through the database, and each write reads it. |
| A flag in place of the epoch | The mode goes to `gate` and back while a process is cut off. |
| Let any hub write the epoch | A hub that was paused writes an old one. |
| Raise the guard at a reopening | Restored rows pass for new ones. So a reopened subject's first write asks the gate. |

The model has no recovery of the authority. For that, the hubs' memory of the mode is merged like their other orders, and a database with a higher epoch than the authority's makes it wait again. `guarded` carries 20 bits of the log's hash, so a position from a forgotten history does not count.

## How the report travels

The authority could have treated the service as the holder of an endless lease. But leases also hold back *reads* that show a fence, so one service's outage would have failed the console. Receipts would have tied guards to a saga that an operator can pause.
So the report is a command of its own, with one in flight for each hub. The positions are kept outside the directives, since each change of those goes to every hub with the list of all stores.

Once the guards have not moved for 2.5 s, callers no longer wait. Otherwise each of 9,000 erasures would pay that time.

## Which server is this?

A pool hides new connections, so the guard's own statement also names the server. PostgreSQL has its start time. MySQL has no such function, and `SHOW STATUS` would be a second statement. `UUID_SHORT() >> 24` is its start in seconds, and rises by one every 16 million calls, so a drift of one is allowed.
A replica has no name at all: it could be vouched for, fall behind, and be promoted with the same start time.

## Sharing the guard

In PostgreSQL, a new `FOR SHARE` passes an update that waits for the row. With overlapping writers the sweep never got its lock, which `check-service` now shows. An advisory lock in the same statement gives a fair queue. It takes a place in the shared table of locks, so a write for over 64 subjects locks exclusively.

MySQL gave no single statement that is always right:

| Option | Verdict |
|---|---|
| A locking read, then an insert if the guard is missing | At `REPEATABLE READ` it locks the gap, and two first writes deadlock. A joined transaction cannot roll back and begin again. |
| A plain read first | It takes the snapshot before the app's own `SELECT FOR UPDATE`, which could let an app spend a balance twice. |
| An upsert that returns the guard through `LAST_INSERT_ID` | Exclusive, and each driver reports it differently. |
| **`INSERT IGNORE` unless the process knows that the guard exists, then a locking read** | Chosen. A subject costs two statements until the process has seen its guard, and then one. It remembers 100,000. |

Those three were rejected on paper. In Python and TypeScript the gate's path keeps its exclusive lock, because the manual promised one write at a time.

## Figures

All are from 8 cores of a machine that others kept busy, at a load of 50 to 370. So trust the counts and ratios, and not the times.

**An outage.** `OUTAGE_S=600 examples/mysql/run` killed the authority and both hubs for ten minutes. All 8,253 payments and as many statements passed, and every payment and statement of an erased customer was refused or hidden.

**A service that is down.** One of two services with a local fence was down for 30 minutes, while 9,000 erasures came with `Prefer: respond-async`. Each got 202 and named that store, in 31 ms at the median and 3.0 s at most. None was complete.
In a sample of 450, the other stores had confirmed after 0.10 s at the median, and 1.6 s at p99. Once the service was back, all were acknowledged in 0.8 s and complete in 5.2 s.

**A busy subject.** In `BusySubjectBench`, sixteen writers of one subject each insert two rows and commit, with syncs on. The three ways take turns for six rounds. The table has medians, and the range of the local fence's share.

| Server | Unfenced writes a second | With the local fence | With an exclusive lock |
|---|--:|--:|--:|
| PostgreSQL 15 | 14,600 | 68% (53 to 76) | 5% |
| MySQL | 5,600 | 67% (61 to 96) | 13% |
| MariaDB 10.11 | 14,000 | 68% (63 to 80) | 7% |

The goal was 70%, so this misses it by two or three points. An earlier run on busier cores gave 71%, 66% and 60%. The write has three round trips and the fence adds a fourth, so where each costs the same the ceiling is 75%.
The gap to that was not profiled. A transaction with more work of its own loses less.

**JPA.** The MySQL example was run once with Spring Data JPA, Spring Security that denies all other paths, and statements in read-only transactions. Every step passed, with 213 payments and their statements in an outage of 15 s.

## Handing refusals in

The libraries took any final status for a receipt. That was harmless while they handed refusals in only just after a verdict. In the background, a revoked token's 401 would have deleted them, so they now stay until a hub takes them.

A hand-in is repeated when its answer is late, so [each refusal has an id](bugs/refusals-1-a-refusal-is-audited-twice.md).

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A change of mode takes effect once a hub has saved it in the service's database. Until then the store's `fence` is `changing_to_local` or `changing_to_gate`. Before a fence turns local, the hub sets a guard for every subject that was ever erased, and acknowledgements do not wait for that.

A busy process follows a change to `local` within a second, and an idle one within 15 s. No write skips the gate after a change to `gate`.

A restore or a failover can take guards away. So each process asks the gate until a hub has *vouched* that its database has every acknowledged erasure. That takes about a second, and is needed again after each of these:

- The process or the database server starts, or another server takes over.
- The guards' progress goes back.

So a process or database that restarts during an outage refuses reads and writes until a hub answers. A read from a replica always asks the gate.

A Java read inside your own transaction asks the gate first, since its snapshot may be older than an erasure, unless it is on PostgreSQL at `READ COMMITTED`. If no hub answers within a second, it locks the guard as a write does. In MySQL and MariaDB, a read-only transaction that reads a subject with no guard then delays some other subjects' first writes until it ends. In PostgreSQL, a read-only transaction above `READ COMMITTED` can take no lock, so its read fails.
