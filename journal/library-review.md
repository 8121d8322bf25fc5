# Reading the code against its libraries

The code was read again, not by its authors, against the source jars of Ratis 3.3.0 and Lucene 9.12.3. RocksDB 11.8.1's native
code and gRPC 1.85.1's source were not opened: those rows rest on their documented behaviour, or on the experiment named.

## Mismatches

| Library | We assumed | It does | Seen | Fix |
|---|---|---|---|---|
| Ratis | A torn last entry is ignored | Only at the end of the file. Segments are filled with zeros ahead, so a tear is a checksum error, and the node never starts again. A recovery refused that disk too. | `CrashedLogTest` | `Segments.mend` cuts the open segment |
| Ratis | A log that ends before its snapshot is dropped | It keeps the open segment. After a crash between a snapshot's arrival and the purge, every append fails with "gap between entries", for good. | `CrashedLogTest` | `Segments.mend` drops it |
| Ratis | An acknowledged entry is synced | A repeated entry is acknowledged while the first copy waits for the disk. A 409's event could then be synced on the leader alone. Fences were safe, since a member applies only what it has synced. | `RepeatedAppendTest` | `RaftPortGuard` holds the reply |
| Ratis | The same, after a kill | At a start, all that is in the page cache counts as synced | Source | `Segments.mend` syncs it |
| Ratis | Replies are sent on gRPC's threads | A deposed leader sends one on its interrupted appender thread. Our folder sync failed with `ClosedByInterruptException`, and the node halted. | By chance, in `DeployedRecoveryTest` on a busy machine | `DurableFiles.sync` cannot be interrupted |
| Ratis | New entries wake the appender | A signal just before its wait is lost, which costs up to 150 ms | Source | `Appender` keeps the signal |
| RocksDB | `setCanceled(true)` stops a compaction | Only if the flag was set before it began. A node that was stopping waited for the whole purge. | A rewrite cancelled at its first file wrote all 40; with the flag set first, 1 | `Compactor` |
| Lucene | A failed sync closes the writer | The next commit syncs the same files again, and can succeed on lost pages. A checkpoint halted; a purge or backup retried. | Source | Any failed commit halts |
| gRPC | A dead caller is noticed | A server pings after two hours. Until then a dead machine kept its share of the 128 uploads. | Not reproduced | 30 s |

Cutting the open segment can also drop synced entries after a damaged one. That is an old disk, which the start-up gate
already bears. Retrying the interrupted sync was rejected, because the interrupt's exception hides a real one.

One limit was left at the time: a snapshot was deleted two snapshots later, even while it was being sent.
`slow-transfers.md` has the fix.

## What matched

| Library | Checked |
|---|---|
| Ratis | The log is flushed before a segment is closed, so the errors that it swallows on closing hide no failed sync. Failed writes reach `notifyLogFailed`, or close the server, which we poll. Neither leader nor follower commits beyond its own sync. A follower at the very start of a purged log gets a snapshot. Empty files travel in snapshots. The write buffer and message limits fit the largest command. No call id is used twice, so the retry cache is never relied on. |
| RocksDB | Iterators' status is read at their end. Tables are flushed atomically, as they must be with no write-ahead log. Checkpoints flush. Prefix seeks and whole scans have the right options. Handles close before the database and options after it, and never during a call. The unpacked library goes in a folder that each start empties. |
| Lucene | `tryDeleteDocument` is retried after a merge. Readers and commits are released. No thread that reads through `NIOFSDirectory` is interrupted. Queries stay below the clause limit. |
| gRPC | Streams wait for `isReady`. Handlers are set before the call returns. Clients ping no faster than servers permit. Calls between nodes have deadlines or keep-alive, and reset the reconnect back-off. |

## Metadata entries

Ratis appends a second entry after each commit. It looks like waste, but is what carries the commit to an idle follower:
with it simply turned off, an acknowledgement would wait up to 150 ms for a heartbeat. So `Appender` sends a heartbeat at once
instead, which needs no sync. Three members in one process, 200 commits/s, no other measurement running, two alternating runs:

| Submit to applied on a majority | p50 | p99 | Worst of 1,200 | CPU for each commit |
|---|---|---|---|---|
| Metadata entries | 3.65, 3.25 ms | 4.85, 4.45 ms | 16, 13 ms | 10.8, 8.3 ms |
| Prompt heartbeat | 2.86, 2.87 ms | 3.76, 3.68 ms | 7.5, 6.9 ms | 8.3, 8.0 ms |

The CPU figures include compilation. We had hoped to halve them, but the cost is spread over a dozen hand-overs between
threads. The separate heartbeat connection stays, or heartbeats would queue behind a 12 MiB command.

## The work on speed

Everything after 8f5a61a that touches syncs, the barrier, sweeps or the verifier was read in the same way, through e2c29e1.
It was read, not run. Netty's source was not opened.

| Change | Found |
|---|---|
| The frames port | Ordering, flow control, cancellation, TLS host names and the token and certificate checks match gRPC's. A node waited two hours to notice a dead caller; it now probes. Left: a caller with no valid token can make a node buffer one 16 MiB frame on each connection, and connections are not counted. |
| The relay | It answers only from a round sent after the request, and a replaced node cannot pass through it. |
| Sweeps that skip the fence index | A reopening is noted before any write of the new generation can be admitted. |
| The journal's sync on its own thread | Sweeps are taken under the lock that writes the progress, so progress cannot get ahead of them. |
| Blobs in packs | A pack is synced before a flush or a move names it, and the index is flushed before a pack is deleted. |
| Batches encoded in Java; insert hints | The tags are RocksDB's, and concurrent memtable writes are off, as hints require. |
| Freeing files slowly | Nothing with a second name or a reader is truncated, and a purge waits for the trash. |
| A purged log segment, cut short under its readers | A reader that fails looks at the segment's revision, and opens the new file. |
| The append log's purge | It held the flush's lock while it freed files slowly, which could stall the engine loop for seconds. Fixed. |

### Were the checks loosened?

No limit, seed, fault schedule or existing workload file was relaxed, and the bench's checker changed only to name subjects by slice.

| Change | Effect |
|---|---|
| The PostgreSQL history no longer excuses refusals lost in a restore, and the Redis one gains a fault and checks unverified writes | Stricter |
| Half of the simulation's clusters have relays | Wider, but a given seed now draws another run |
| `--cluster` polls readiness every 10 ms for each node, if that is over 250 ms | Above 25 nodes, outages are timed more coarsely |
| The bench's timers round up to 1 ms; counts go in batches; its handling of an acknowledgement left the network thread | The recorded times are still those of the real calls |
| Two mutants quote new lines | Same meaning |

## Pacing and slow transfers

The changes from 3781540 through 5f46976 were read against Ratis 3.3.0's source and RocksDB's. For RocksDB the native source at
hand was 9.7's, which cannot abort compactions, so the rows marked "run" were tried on 11.8.1. The source of Netty and gRPC was not opened.
No product code that calls Lucene, PostgreSQL or Redis had changed.

**One mismatch.** We had stopped redialling a follower during a snapshot, and left that to Ratis's timeout. But
`StreamObserverWithTimeout` ignores a timeout once the last chunk is sent, and `GrpcLogAppender` then waits for the answers with no
limit and no keep-alive. If the follower's machine died while it synced the snapshot, the leader did not call it again until an
election or the system's own TCP probe. In `SlowTransferTest` it was still waiting after 90 s. The longer patience now has an end.

| What matched | How we know |
|---|---|
| A flush's two file events come in pairs, also if the file is empty or fails. Listeners run without the database's mutex. | Source. Run: none was left open after 6,667 flushes. |
| An aborted merge or a cancelled purge leaves no table file for the next purge to wait on, and no background error | Run, at four points of a merge |
| Purges, flushes and checkpoints can overlap, though a purge changes options from a listener | Run for 60 s: 68 purges, and 4,611 checkpoints that all opened |
| Merges go on while a purge rests. RocksDB allows a second compaction only from 20 runs. | Source. Run: at most 23 runs in 400 flushes. |
| A request that is larger than a lowered rate's refill is granted in parts. With `strict_bytes_per_sync`, a failed write-back fails the file. | Source |
| The index that `takeSnapshot` returns never falls or passes the applied one. A purge keeps the entry before a laggard's next. | Source |

## The signing key on disk

It is in clear in the audit group's log, snapshots and working table, in backups, and in a recovery's working copies. Backups
were already mode 600. The data folder was protected only by the folder above it, and only if `up` or `init` had made that.
A node and a recovery now set it to 700 themselves, and `docs/proof.md` states the boundary.
