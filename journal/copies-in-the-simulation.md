# Simulating a shard with three copies

## The problem

The code that keeps three copies alike had no tests, and had run only a few times. The [model](takeover-model.md) checks its rules,
but knows nothing of streams, torn syncs, trimming, rebuilding, purges or time. Those are where the bugs turned out to be.

## What runs

`testing/simulation/run --copies FIRST COUNT` runs one shard on three machines, with three authority members and in 30% of seeds a
backup-fed replica. `CopyLog` and all beneath it, the participants and the authority's state are the production code. In a quarter of
the seeds the store starts with one copy and is raised under load. The older seeds, with one copy, now go through `CopyLog` too.

Clients write with and without senders, resend, and read from every copy, while operators erase, reopen and purge. Faults last 4 to 9
seconds. Each strikes alone, straight after another, or within 10 ms of a step such as a seal or a proposal. Besides the older ones
there are held-up messages, proposals and news, slow disks, clean stops, clones, and old or empty log disks. One member at a time may
be old, and any number empty. A shard that then stops must say why, and must have a member that lost its disk. An operator accepts the
loss, and the run goes on. The new checks are in `Promise`, from `COMMITTED_IS_ON_TWO_DISKS` on. The purge check now searches the raw
bytes of every file on the log's disk.

**Left out:** write-offs, a recovery of the authority, a repair when no copy has a log, several shards on a node, queues, idempotency
keys, damaged bytes, and a kill that keeps the page cache. Values are tiny, so a feed never fills its window or splits a value. A
stand-in moves backups, so `Reseed` itself does not run. Threads interleave only between tasks and at the log's syncs.

## A sync that takes time

A task took no simulated time. But a primary sends a frame and then syncs it in the same task, so no follower could answer first and
no crash could fall between.

| Option | Why, or why not |
|---|---|
| Split the task in the production code | It would put a queue on the hot path for a test's sake. Not tried. |
| A real thread for each loop, run one at a time | Every task would cost a switch of threads. Not tried. |
| Run the world on from inside the sync | Chosen. Waits must end in reverse order, and locks keep nobody out. So a long wait never begins inside another, and trims and purges stand back during a sync. |

A purge waits in the same way, which lets a takeover fall inside it.

## Bugs

Seed numbers are those of the moment. Any change to the simulation moves them, so each bug has a scripted test.

| Found by | What happened | Cause and fix |
|---|---|---|
| Seeds 810, 1936 | After an accepted loss the shard never served. | The primary's data was empty and named no epoch, so followers with no log refused its backup as foreign. Data with no record now belongs to every lineage. |
| Reading, then a script | With one copy down, the shard stopped until it returned. | A winner gives up after 1.2 s with no follower. One that swapped in a backup for longer then counted as restarted. A winner may now win again while the shard's state is unchanged. |
| Reading, then a script | Two crashes stopped the shard until an operator accepted a loss that had not happened. | A member that was rebuilt only for being behind got a new log id, and counted as a lost disk. It keeps its id if following would have led to the same log. |
| Seeds 30271, 31379, 42154 | During a raise, the first copy's log became unusable. | A new copy won while the set was still one. The first restarted, began an epoch alone, and had it cut off. Only that copy may now win from a set of one. |
| Seed 29747 | The first copy never rejoined. | It waited to serve alone before joining, and was replaced first. |
| Reading, then a script | A follower answered a read. | A copy with an emptied disk, whose configuration still said one copy, took itself for the primary before the authority had spoken. |

One gap remains. A copy that crashes while it swaps in a backup has no log, and counts as a lost disk. If it is still in the set, and
both the old primary and the new one have restarted too, the shard stops and says why. The simulation counts that crash as a disk fault.

## What went wrong

The first faults came about twenty to a seed. A seed accepted 40 writes, and a fifth of the seeds ended in an accepted loss. They now
come less often, to leave a takeover time to serve.

Random seeds found less than expected. Nine of the first eighteen mutants survived 400 seeds, because each needs three or four things
to be late at once. Their scripts are under twenty lines each. Two scripts on a single seed stopped catching their mutants after an
unrelated change, so each now runs on eight.

Two kinds of failure were the simulation's own. Its stand-in for an upload left a draft among the side files, which the raw search
found. And it judged a raised copy's lost log before that copy had heard that it was not alone.

## Results

With those fixes, seeds 1 to 100,000 ran once and all passed. That took 14 minutes on 12 threads of a busy machine. A seed averaged
21,600 events and 12 simulated seconds. The four failures in a raise had come from about 55,000 seeds, the first at seed 29747.

| Mutant | First seed that catches it |
|---|--:|
| `primary-alone-commits`, `commit-before-own-sync` | 2 |
| `purge-skips-the-tail` | 11 |
| `follower-applies-uncommitted` | 21 |
| `new-disk-is-heard` | 54 |
| `restarted-copy-is-trusted` | 107 |
| `follower-keeps-erased-records` | 443 |

Eighteen others are caught by `TakeoverTest`, `RaiseTest` and `LogCutTest`. Seeds catch two of those as well, but not reliably soon:
as the simulation changed, `read-without-echo` took 41 and then 186, and `joined-frame-proves-sync` took 13, 63 and 1,367.
