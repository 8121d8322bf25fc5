# One budget for every step on a shared thread

## The problem

A stress test found four ways in which one subject stopped everybody else on its shard. Each was a loop whose length was the subject's size.

| Call | What it did | Seen by others |
|---|---|---|
| A take | Skipped every hidden job, on the engine loop | No job for 27 to over 60 s. The stall looked like a hung disk, so the primary handed over, and its successor began the walk again. |
| A preview | Counted for 5 CPU-s on one of eight readers, and went on after its caller had left | Reads, acks and erasures took 34 to over 90 s |
| A scan | Walked every hidden row for one page | A get took over 30 s |
| A delete | Removed millions of jobs in one step, on every copy | Reads stopped for 15 to 26 s, with a takeover |

Earlier fixes had bounded such loops one at a time, as in [keys of large subjects](keys-of-large-subjects.md).

## The rule

Whatever runs on a shared thread pays a `WorkBudget` for each row that it visits, and a step has 10,000. Work that can stop and go on later stops. Work that cannot is thrown off the thread and begun again on one of its own. [The manual](../docs/stores.md#large-subjects) lists what that means for each call.

## Options

| For | Option | Verdict |
|---|---|---|
| Counts, gets and searches | Make each resumable, with a cursor | Four engines would each need several state machines, and a search cannot be resumed at all. Not built. |
| | A time limit for each | A count is then simply impossible for a large subject, and tests would depend on the machine. Not built. |
| | **Begin again on a thread of its own** | Chosen. The thread's stack is the cursor. It wastes one step, and costs a thread for each long read. |
| Previews | Stop at 100,000 rows and say "at least" | It changes what `rows` means for every program that reads it. Not built. A preview's count now just ends with the preview. |
| A large delete | Apply it in steps, before later records | Every read waits for the log to be applied, so others would still wait for all of it. Not built. |
| | Save a marker, and remove the rows later | It needs a new stored format, and a purge would have to find the key in it. Not built. |
| | **Hide the rows in memory, and remove them aside** | Chosen. A flush waits for the removal, so the log's replay is the only durable record needed. |
| Sweeps behind readers | Keep reads inside the gate, but short | A queue of short reads is still long. |
| | **Reads leave the gate once they have passed** | Chosen. A read adds no row, and its filter follows the fences, so no sweep needs to wait for one. Takes stay inside, because they write. |

## Results

Three copies on one machine with a load average of 7 to 70, and one run each. So only the large differences mean anything.

| Case | Before | After |
|---|---|---|
| 3M erased jobs wait, and sweeps are paused | 5 takeovers in 60 s; the first job after 36 s; a read took 5.5 s | No takeover; the first job after 7.2 s; every read under 0.1 s |
| After 32 previews of 2M jobs: a read, an ack, an empty erasure | 36, 34 and 44 s | 0.1, under 0.1 and 0.2 s |
| A scan over 2M hidden rows | A page in 3.7 s; 0 of 29 within 2 s; then a get took 46 s | 0.02 s; 29 of 29; 0.01 s |
| A search that matches 2M hidden rows | 2.3 to 2.9 s | 0.08 to 0.27 s |
| Deleting a key that 3M jobs share | Another subject's read took 12.7 s; one takeover | 0.07 s; none |

The scan gains because it now seeks past an erased subject. The search gains because, after 64 hidden matches in a segment, it marks all of an erased subject's documents at once.

## How it is tested

`RowEngineContract` runs every call against 11,000 rows and against 110,000, and compares the largest step. It counts the bytes that the calling thread allocates. The budget's own count would miss exactly the loops that forget to pay, and a time would depend on the machine. The steps allocate from a few hundred bytes to 4 MB, and none grows threefold.

## What we had not foreseen

- **Deleted entries cost time too.** After a sweep, one RocksDB seek can pass millions. RocksDB can give up after so many, but its Java binding does not say where it stopped. `IdWalk` therefore reads doubling windows of ids from one snapshot.
- **A cursor leaks.** A key-value page that ends among hidden rows cannot name the last one. It ends between two subjects, with as few bits of a hash as separate them.
- **A long read that waits for its turn holds locks.** The append log's purge took a write lock that every new reader would then have queued behind. It now swaps the lock and waits on the old one.
- **A sweep that removes nothing can be long,** when it passes a reopened subject's rows. Its answer could not say "none removed, but not finished", so `Engine.stoppedShort` does.

## Not covered

- RocksDB's own skipping of deleted entries is bounded only in a queue's takes, listings and look-ups by key.
- The patrol's removal of a planted subject from the search index is one step, and so is a new primary's look through the queue's dead letters.
- A search's expansion of a prefix is bounded only by its length and its 5 s.
- A take passes about 400,000 hidden jobs a second, and a takeover starts it again from the oldest job.

## Leads from the same test

| Lead | Result |
|---|---|
| Sixteen stalled readers gave other exports 429 | Real. The stalled readers were cut off, but only after the call that needed room had been refused. An export now waits for a place, and one token cannot hold them all (`RouteLimit`). |
| 46 writes ended `Unknown` during an erasure of 2M subjects with a copy down | Not reproduced in three runs at 100 writes a second, with a follower killed, a follower frozen, and everything on two cores. None of 39,802 writes failed, and the slowest took 0.9 s. `Unknown` takes 15 s without an answer. With one copy down, every write waits for the other two disks, so a stall of either is enough. The gate's loop also syncs the fence log after each 262,144 fences, which would add to such a stall. Neither was shown to be the cause. |
| A takeover followed 10,000 half-sent requests | Not reproduced in three more rounds, in which the slowest write took 0.3 s. A primary that is silent for 0.75 s is replaced, and the machine's load was 30 to 135 when it was seen. |

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

Work on a shared thread is done in **steps**. A step visits at most about 10,000 rows, which takes 5 to 25 ms. Hidden rows count
too. A row is hidden when its subject is erased and the sweep has not removed it yet.

| Call | When one step is not enough |
|---|---|
| A list or a scan | The page ends early, and may be empty. Go on until `next` is the empty string. |
| A take | The search for a job goes on in further steps. Even a take that would not wait is held for up to 2 s. If it then gets no job, the next take goes on from there. |
| A count, a preview, a search or a get | It becomes a long read. |
| A delete | It takes effect at once, and its rows are removed in the background. |
| A sweep | It goes on after other work has had a turn. |

For example, Ann is erased while 2 million of her jobs wait in front of one of Bob's. Workers get Bob's job after about 200
steps. Writes, reads and acknowledgements are served between those steps.

### Long reads

A **long read** is a read that needs more than one step and cannot return a part of its answer. It runs on a thread of its own, so
short reads never wait behind it. A list also becomes one if it must pass many hidden rows of a subject that has been reopened.

- Up to four long reads run at a time on each copy. The others take turns with them, a step at a time.
- A copy holds up to 64 long reads. One more is answered with 429, or `RESOURCE_EXHAUSTED` over gRPC.
- A long read ends when its caller closes the connection or its deadline passes.

A preview waits 5 s for each store. A store that needs longer is shown as uncounted. Counting a queue's 2 million jobs takes about
that long, so ask the store itself with `GET /v1/subjects/SUBJECT/count`, which has no time limit.

Acknowledgements and sweeps wait for no read, whether long or short.

### Large deletes

A queue and an append log keep every row that was written under a key, so one delete can remove millions. No read shows those rows once
the delete is confirmed. A count of that subject waits until they have been removed, and so do the next checkpoint and backup.

### For engine developers

Every read of a `RowEngine` takes a `WorkBudget`, and pays it for each row that it visits. `Readers` runs reads, and `PendingDeletes` runs
large deletes. `RowEngineContract` makes each call meet a subject of one size and one of ten times that size, and fails if any step
grows. A sweep that stops early answers `Swept.more` from `Engine.step`, which an external store may use too.
