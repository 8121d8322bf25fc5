# The Raft library

## The choice

The authority needs a replicated log that applies promptly on idle followers, since an erasure is
acknowledged only when a majority has applied it. A spike compared two libraries: three nodes of two
cores each, 64-byte entries, p50 / p99, with other benchmarks on the machine.

| | Apache Ratis 3.3.0 | SOFAJRaft 1.4.1 |
|---|---|---|
| Commit at 500/s | 2.4 / 15 ms | 1.1 / 4.0 ms |
| Submit to majority applied, 5/s | 4.2 / 24 ms | 46 / 102 ms; 3.4 / 9.4 with a follow-up entry |
| Commits/s, 1,000 in flight | 16,800 | 270,000 |
| Failover, default timeouts | 0.41 s | 1.61 s |
| Jars | 21 MB, network stack shaded | 73 MB, with its own RocksDB, Netty and Guava |
| A member with an old disk | loses committed entries | loses committed entries |

Ratis is slower, but commands are batches, so its rate is no limit. It has a hook before its Raft
port, on which the [start-up gate](start-up-gate.md) depends. MicroRaft was not tried.

## What we use in place of Ratis's own

These come from reading its source; only the last was seen to happen.

| Ratis's | Trouble | Ours |
|---|---|---|
| Read index | Once a majority has confirmed a commit index, the leader hands it out again with no heartbeat (`ReadIndexHeartbeats`). An idle leader that was paused and deposed would serve a stale read. | One poll of all members: a leader names the index, and a majority reports no later term. A no-op commit would also do, but costs two syncs a read. |
| Commit index as the read index | It usually names a metadata entry, which followers learn is committed only at the next heartbeat. | The index of the last command. |
| Client | It is a second, unauthenticated way in. | Forwarding over the node's gRPC port, offered again as soon as another leader is known. |
| Composed appends | Entries reach the log on another thread after the term check, so a vote can come between. | Off, and one lock around votes and appends. |
| Heartbeat with no previous entry | It commits entry 0 unchecked, which could wedge the loser of a cluster's first election. | Its commit index is cleared. |
| Snapshot install | Nothing is synced, the swap is two renames, and the log is purged before the snapshot is loaded. | Synced before the swap, which is repaired at start. |
| Purge | Up to the slowest member, so a dead one fills the disk; or up to the snapshot, so a slightly slow one needs all of it. | Up to the snapshot before the last, or further back for a member that is catching up (`slow-transfers.md`). |
| Folders | Never synced (strace). | Synced at a new segment, term or vote. |

`library-review.md` has what a second reading added, and why the metadata entries are now off.

## Settings

- **Election timeout 300-600 ms.** The spike's failover was 0.41 s at 150-300 and 1.35 s at 500-1000.
  A follower sleeps a whole timeout before it looks, so failover can take twice the timeout.
- **No wait between appends.** A commit reaches a follower's machine in two messages. In the spike,
  0 ms gave a p50 of 1.6 ms against 2.4, and 7,800 commits/s against 16,800. Latency matters more here.
- **Step-down wait 1 s, not 10.** The leader that stepped down may hold the only log that can win.
- **Retries every 100 ms.** A follower that had been down caught up in 0.4-0.6 s, not 2.7-8.1 (spike).
- Separate network threads for each group were tried and dropped: closing them took seconds.

## Measured

Three processes with a trivial machine, on loopback without TLS. The 32 cores were shared and
overloaded (load average 70-100), so the latencies are upper bounds. They miss the 10 ms aim for an
acknowledgement, and have yet to be taken on a quiet machine. Two runs; pairs are p50 / p99.

| | First run | Second run |
|---|---|---|
| Commit on the leader, 5/s | 24 / 130 ms | 12 / 33 ms |
| Submit to applied on a given follower, 5/s | 47 / 230 ms | 19 / 46 ms |
| Commit on the leader, 3,000/s, each followed by a read | 23 / 91 ms | 13 / 43 ms |
| That read | 4.6 / 49 ms | 3.3 / 33 ms |
| Commits/s, 1,000 in flight, on the leader / forwarded | 10,800 / 10,100 | 7,600 / 8,000 |
| 1 MB commands, 8 in flight | 52 MB/s | 136 MB/s |
| Leader killed, to next commit: median (range) of 5 | 0.63 s (0.23-1.08) | 0.70 s (0.21-0.79) |
| Leader paused, likewise | 1.01 s (0.51-1.98) | 0.66 s (0.37-1.15) |
| Restart of one node, to caught up | 2.6-3.5 s | 2.1-2.4 s |
| Resident memory after the load | 0.7-0.9 GB | 0.8-0.9 GB |

The same node led before and after the load. All ten paused leaders, asked to read as they woke, saw
what had been committed meanwhile. One paused for 65 s read and committed within 0.24 s of waking.
A leader whose log folder was deleted exited with status 70.
