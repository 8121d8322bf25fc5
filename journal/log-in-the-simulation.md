# Running the real write log in the simulation

## The problem

The simulation's stores had a list for a write log and a poll for replication. No seed could tear a frame, trim a segment, lose a
log or reseed a replica, because the real code had threads, sleeps, files and gRPC calls of its own. Copies of a shard will add a
commit point and truncation to that same code, and those need seeded faults more than anything before them.

## Options

**Files.** The log needs writes at an offset, renames, listings and folders, and `Disk` had only append-only files.

| Option | Why, or why not |
|---|---|
| A `java.nio.file` provider in the simulation | The log would not change, but a provider has dozens of methods, and no rule could tell a simulated path from a real one. Not tried. |
| A second interface for the log | Two kinds of disk, and two crash models. Not tried. |
| A wider `Disk` | Chosen. The simulated disk now also undoes unsynced changes of names, and on a log's disk keeps any subset of unsynced sectors. |

Engines take a large value by its path. `ValueStore` has the only two calls that need one, so side files are simulated too.

**The log's thread.** It parked and was woken for every batch. A task for each batch would have put a queue and a lock on the hot
path. Instead one task goes on for as long as records wait, and a flag says whether it is running, so a busy log wakes no thread.

**Backups** travel as an engine's files, which the simulation does not have. The decisions are simulated: when to seed, which backup
will do, and when a replica must keep what it has. Moving the files stays behind `PrimaryLink`. `accept-loss` on a primary is not
simulated. Its operator puts the right log back instead.

## Cost

One thread submitted batches of 100 records of 250 bytes at 500,000 records a second, to a log with no engine. Each run measured two
million records after a warm-up, and old and new ran in turn. The machine was very busy, with a load near 100 on 32 cores.

| | Before | After |
|---|---|---|
| CPU of the log's thread, ns a write, four runs | 568, 436, 568, 636 | 472, 509, 636, 445 |
| CPU of the submitter, ns a write | 279, 181, 263, 304 | 241, 226, 277, 166 |
| Bytes that the log's thread allocates for a write | 111 | 111 |
| CPU for 2,000 seeds, one run each, side by side | 199 s | 274 s |
| Events in 2,000 seeds | 44.9M | 55.7M |

The spread between runs is far larger than any difference, so this rules out only a large cost. The later simulation also has a few
other changes of the same day.

## What the seeds show

The new faults cut the power at one of the log's next eight syncs, those of a start included, empty its disk, or put an old image
back, with or without the data and backups. An old image always lacks a write that the authority has recorded. The loss of only the
last second is not promised to be noticed, and the simulation does not pretend otherwise.

A duplicate process now has real consequences. If it goes on writing after its disks were copied, the copy rightly stays out, and a
replica that followed it rightly refuses the new history. In 1,500 seeds the first happened in 68 and the second in 12.

| Mutant | First seed that catches it |
|---|---|
| A client is answered before the sync | 52 |
| A frame is never synced | 2 |
| A torn frame is taken for damage | 199 |
| A log that is short of the authority's record serves | 7 |
| A log is trimmed past its backups | 343 |
| A purge leaves large values | 2 |
| Replicas are fed from a log that the authority has not vouched for | 4 |
| A replica follows another history | 135 |

## What went wrong

The first two failures were the simulation's own. A check read the log through the production decoder, which syncs side files, so
the check set off a power cut that was meant for the node. And a power cut armed on a store that was down went off while its next
process was being built, outside any loop.

Seeds 1 to 20,000 then ran once, in four stretches, each resuming after a failure. Three failed, and all three were at first taken for
mistakes in the checks. That was true of only one.

- In seed 11600 the only store went down for a long outage a second after the whole authority had restarted. The authority rightly
  held erasures back until a store had vouched for it. An outage of the only store node now begins after a first erasure. With more
  nodes it begins at once, since the others must be enough.
- In seeds 12471 and 15606 a deposed process served on its lease, which is allowed. The check missed that it was deposed, because its
  successor had confirmed an erasure before its status showed an incarnation. The check was widened, which hid a real fault: the
  status was up to 50 ms late, and `LogWitness` reads the incarnation from it as soon as the authority's record arrives. For a log from
  before the marks it could read 0, and so let an old, empty copy of that log serve. No seed has such a log, and the store's own tests
  script the incarnation. The node now publishes its status before the record, and the check is as it was.
