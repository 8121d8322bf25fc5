# One budget for a node's background I/O

## The problem

With three copies at 200,000 writes/s, the disk was slow for about 10 s in every 35. A separate process's longest sync then rose from 6 ms to between 30 and 130,
and the writes' p99 to about five times that. The product went on writing in bulk meanwhile. Each kind of work had its own fixed rate, and some had none:

| Work | Before |
|---|---|
| RocksDB's flushes and merges | At least 48 MiB/s for a flush, and from 6 MiB/s for merges, for each database. A queue's merges had no limit. |
| The append log, blob packs, seals and Lucene's flushes | A sync every 2 MiB, as fast as the bytes came |
| Lucene's merges | Its own throttle |
| Purges, seeds and freeing | 5 MB/s, 40 MiB/s and 100 MiB/s |
| A scrub's copy of a backup | None |

## The limit

A program that loads the disk alone as the cluster does, with 125 MB/s of logs and 280 of bulk files, had 19 to 35 bad seconds in 70. With bulk writes slowed whenever
the syncs were slow, it had 4 to 11, and wrote 226 to 267 MB/s of the 280. So this disk has a knee at 350 to 400 MB/s. **Giving way moves bytes in time and removes none.**
Above the knee it can only trade a few very bad seconds for many poor ones.

## The design

[The manual](../docs/write-path.md#background-work) has the rule and the bounds.

| Question | Chosen | Rejected |
|---|---|---|
| What is the signal? | Every sync of a `Disk` file and every bulk step, less 5 ns for each of its bytes | Only the write log's syncs. A replica, an idle node that purges and a copy that is being seeded have none. |
| What is slow? | A window's mean, against the quickest third of the last 90 s | A fixed 5 ms, which starves a disk that is always slower. Any one slow sync, of which a quiet disk has one or two a second. The quickest second, which a disk that is always shared never sees again. |
| How high may it go? | 32 MiB/s, and higher only with a debt | Always seeking the limit, as TCP does. It finds the limit by making syncs slow. |
| Who is urgent? | The whole node, by its largest debt | A rate for each piece of work. A checkpoint waits for a seal, which waits behind the append log's bytes, so each urgency would have to be passed along such chains. |
| How does it reach each engine? | It belongs to the process | An argument. It would pass through every engine's opener, and two nodes share a process only in tests. |

The last row of the manual's table is a net under the others. Whatever the engine's thread waits for, its standstill is a debt.

### Pacing at the device

The engine's thread must not wait, so the append log, the packs and Lucene's flushes still write to the page cache at once. A sync of such a file after 10 s
would send 90 MB in one burst. Java 17 has no `sync_file_range`, but forcing a mapping of one range is an `msync`, which writes only that range. `WriteBehind` does that,
and unmaps at once so that no purged file stays mapped. A block trace of 17 nodes showed its requests as 34 a second of 512 KiB each, for three copies of an append log.
It cost 11 thousandths of a core for 5.8 MB/s.

The kernel still writes a file's dirty pages by itself once they are 30 s old. The bounds keep most spells shorter than that, but one can fall inside a spell.

RocksDB does its own I/O. All of a node's databases share one limiter, and a timer settles it with the budget every 50 ms. Its trash is freed at four times the rate, uncounted.
Sharing one trash manager would have saved a thread for each database, but it goes on deleting under folders that have been closed. Instead a database under 8 MiB has none.

### Forty nodes

`DiskBudgetTest` has 40 rates share a modelled disk that spares 300 MiB/s. It caught two mistakes in the rule for a disk that stays slow:

| Rule after a long cut | Ticks of 6,000 with a wait over 25 ms |
|---|--:|
| The floor rises to the calm 32 MiB/s | 2,551 |
| The floor is 4 MiB/s | 490 |
| That, and the rate recovers a third as fast | Under 300 |

With 40 nodes a fair share is below the calm rate, so every node counts as cut for ever. The model is ours, and says nothing about a real disk.

## Results

These are a shortened `main.json` with three copies at 200,000 writes/s, for 60 s on the disk of one 32-core machine, with the history checked. There is one run of each, in this order.

| | p50, p99 in ms | A separate probe's syncs: p50, p99, longest | Bytes a write | Cores that the host took |
|---|---|---|--:|--:|
| With the budget | 41, 203 | 2.5, 17, 50 | 2,215 | 1.1 |
| Without | 34.5, 546 | 2.3, 68, 147 | 2,246 | 0.06 |
| With half the calm rate, slack and step, and half as quick a recovery | 43.5, 203 | 3.1, 23, 86 | 2,068 | 1.3 |

Without the budget, fifteen seconds in a row had a p99 of 230 to 610 ms, and the quick seconds had 30 to 60. With it there was no such spell, and no quick second either: most had 65 to 170.
The logs' median sync was also slower, and the kernel took two cores more. The host took a core in both runs with the budget, so **they rank nothing**, and we could not tell its cost from the host's.
The second run also had a small experiment of 8 MB/s beside it. The gentler settings slowed erasures, whose p99 was 2.8 s against 0.35, and were not kept.

All three runs wrote over 400 MB/s, which is above the knee. A later run that also wrote key-value rows once took 330 MB/s, and had no slow spell at all. So bytes decide, and the budget only softens the overload.
The budget was not run on and off at that lower rate.

## Outside the budget

- **Logs.** The write logs, a replica's received frames and uploads are what callers wait for. Putting off a replica's frames for a slow spell would make it 10 s late.
- **The log that a rebuilt copy is sent.** It keeps its 16 MiB/s above the rate of new writes. That is simulated protocol logic, and it spares the link too.
- **Reads.** A backup first reads every row, and merges read their inputs. On a store that is larger than memory those compete with syncs too. That was not measured.
- **The authority's snapshots and audit trail.**

## Wrong guesses

- That a floor which rises to the calm rate is a harmless way to end starvation.
- That a seed's receiver can pace itself. Only the sender knows whether writes are waiting for that copy, so each piece now says whether it may wait.
- That a backup's deadline could cover all of it. Reading a large store takes minutes, and would have lifted the budget for all that time.

A sync's time includes its thread's waits for a core. On a machine with a load of 260, five nodes therefore spent most of a minute at 4 to 10 MiB/s. Their debts rose and fell, and none stayed at its bound.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A node's flushes, merges, backups, seeds, purges and freeing of files share one rate (`DiskBudget`), and reach the device in steps of 512 KiB.
The rate is 32 MiB/s. It falls by three quarters, down to 1 MiB/s, after each 100 ms in which the node's syncs took 2 ms over twice their usual time (`SpareRate`).
It recovers in 1.5 s, and after 30 s of cuts it keeps 4 MiB/s. Times that last a minute become the usual ones.

A purge that is in no hurry also keeps to about 5 MB/s, and the nodes begin theirs up to 10 s apart. A node that takes writes starts sweeping new erasures on a beat of its own, every 100 ms.

Work that falls behind has a *debt*, which is the share of its bound that it has used. Up to a half, the rate may rise for as long as syncs are quick. From there it rises whatever they take.

| Work | Goes at full speed |
|---|---|
| The append log, blobs and new search segments | With 256 MiB unwritten. The engine then waits (`WriteBehind`). |
| RocksDB | With 48 unmerged runs, or one memtable left |
| A checkpoint or a backup's writing | After 40 s, or once a start would replay 3M records |
| A purge | Once its deadline leaves no time for rests |
| Any | While a copy stops, or its engine has stood still for 0.4 s |

A rebuilt copy's backup is sent within the disk's budget, and the log at 16 MiB/s plus the rate of new writes. Both go at full speed if writes are waiting for that copy.
