# What the first fault runs found

Unless it says otherwise, each figure is one run on a 32-core machine that was **shared** with builds and
other clusters, at load averages of 30 to 350. Its disk was ext4 with no journal, mounted with `discard`.

## restored-replica.json collapsed

Its 108,600 subjects have five rows in every store, which makes 543,000 blobs and 108,600 folders, on the
primary and again on its replica. Within 50 s of the burst, acknowledged writes fell from 200,000 a second
to 42,000, and then to 11,000. After 15M retries we stopped the run, with its history unchecked.

The first guess was the burst itself. But the primaries had applied all that they had logged. The kernel
had 108 threads waiting in `rq_qos_wait`, and `fdatasync` of one block, from an unrelated process, took 27
to 1,270 ms. Thread dumps showed 16 threads on each blob node syncing file by file: a checkpoint on the
replica, and on the primary an automatic backup that had begun almost three minutes before.

| Option | Verdict |
|---|---|
| Sync on fewer threads | Not built. A checkpoint would take many minutes, and past 200,000 unsynced paths the engine loop pays. |
| Pack blobs into large files | Not built. It gives up [the file system as the only record](blobs.md). |
| Always `syncfs` | It writes out every neighbour's dirty pages too, and reports errors less well. |
| **`syncfs` above 30,000 paths** | Chosen. A restore's copy had the same pattern, and got the same rule. |

For 36,000 paths, a throw-away script took 7.0 s on 16 threads and 0.7 s with `sync -f`. It did not
reproduce the stall: a log beside it synced within 22 ms either way. The load average was near 200 during
the collapse, so the syncs may not have been its only cause. The 30,000 is a guess, set above what an
ordinary checkpoint has.

## A node lost its HTTP port

In `overlapping-faults.json` with leases, a replica waited over two minutes for its primary. The launcher's
readiness probe never read the body of a 503, so each poll left a connection open. At the server's limit,
[Jetty closed the port](http-server.md). The node served gRPC, and never became ready. Both are fixed.

## The checker, read by someone who did not write it

| Gap | What would have passed | Now |
|---|---|---|
| Reads were judged only for erased rows | A primary that answers from an old disk, and catches up before the final scan | `stale_read` |
| Only `complete` was looked at | A partial erasure that leaves out a dead store, or a store shown as done too early | `pending_store_not_named`, and a count on each store not named |
| With one store down, every completion time is the outage's | Other stores that wait for the dead one | `confirm_p99_ms_by_store` |
| A failed probe was dropped in silence | A run in which every export fails | Counted; `bench/check` fails at 0 |
| Exit code 0 with failed bystanders | A CI run that breaks the fifth promise | `bench/check` |
| A returning node was probed from the newest erasure back | That is the order in which it sweeps, so the probe trailed the sweep | Random subjects, eight at a time |
| No purge or scrub falls within a run | Any fault in them | `bench/check-upkeep` |

We then put mutants into real clusters; [the record of fault tests](measurements/fault-tests.md#the-bench-against-broken-builds)
has the table. `small.json` missed a build with no quarantine, with the old probe and with the new. It
restores one append-log replica from before about 90 erasures, which is probably swept before the replica
has caught up. So CI's workload does not guard the quarantine, and the simulation does.

## A starved machine

`store-down.json` at a load average of 130 to 260 got 40,000 of its 200,000 writes a second, and the
bench itself sent them up to 91 s late. 1,461,770 bystander writes failed, and the checker found no
violation in 44.6M events. Such a run says something of safety and nothing of the fifth promise, so
read `send_delay_p99_ms` first.

Starvation also changes a schedule. With nodes taking over a minute to start, faults meant for one or two
of five authority nodes had three down for 43 s, and 979 writes outlasted their 30 s of retries.

## The finished code, on separate machines

The faults were repeated with new seeds and schedules after the frames transport, the relay, packs of blobs and unfilled
log segments had landed: seven runs reached their check, with 27 million events. The manual at commit `84b77c3` has each.

They found no fault of safety. After a one-way cut of 14 s, a machine's stores were still refusing
writes 9 s after the heal. Longer cuts had healed sooner, which points to TCP's doubling wait between resends: what counts
is where in that wait the heal falls. We took no packet trace. The next cut came 9 s later, and 3,581 writes outlasted
their retries. Barrier connections now give up after 3 s of resending. With the same seed and schedule, those stores were
back within 2 s and no write failed. A schedule with long gaps between its faults would have hidden this.

One check made with `curl` failed as written. It fetched a 20 MB blob about 9 s after its store had come back from a power
loss, and got 429: half a minute of retried blobs had probably filled the node's 192 MiB of waiting requests. The manual allows
that answer, but it left the blob uncompared in that run.

A run with purges and a clock set back an hour failed with 390 `purged_before_verified`. The earlier run with stepped
clocks had passed, so it takes a purge that ends while the clock is behind. Each time is the node's own time of day, and
the check compares the two. We left the check as it is: a certificate with those times would puzzle an auditor too.
So the authority now reports a purge at no earlier a time than the verification. It does so when it is read, which leaves
the stored time as the node gave it.

## The frozen code, checked by someone who wrote none of it

Since those runs, the fence index had left the heap and gained seals, an empty store had begun to skip its sweeps, clients had begun
to batch by the time of day, and a leader to keep snapshots for a slow follower. We read that diff, found nothing to suspect, and
aimed a run at each. The twelve runs checked 104 million events, and none had a violation. The manual at commit `c24a758` has each.

The simulator, the bench's checker and the existing workloads had not changed. `PostgresFaultsTest` had only gained assertions.

A run that passes proves little unless the fault hit what it was aimed at, so we looked each time:

| Aim | Evidence, or what went wrong |
|---|---|
| The 390 `purged_before_verified` | With the same seed, 1,888 purges got their verification's time, 1,635 of them in `search`. That shows that the mended case arose. |
| The same schedule | It was rebuilt from the old run's output. When the clocks had been put right was not recorded, so they stayed back for 33 s. Another machine happened to lead. In the first attempt our script was too slow to pause `search` before the power loss, so we ran it twice; both passed. |
| Power loss while sealing | The loss was triggered by the seal's file appearing. Seals are never synced, and every new one was empty afterwards. One node had a seal's file beside a segment that had lost its last 32 kB. |
| A kill during an empty start | Kills at 2 to 5 s mostly came before the node had logged anything, since a start is slow on a busy machine. The second run waited for `QUARANTINED` or `SERVING` in the log. No log line or metric says that the sweeps were skipped; we infer it from the conditions. |
| A slow snapshot transfer | The wiped node loaded the snapshot at entry 10,848 after 83 s, in one transfer. By then the others had one at 16,038. |

Three kinds of fault from that round were not made again. With disks held to 30 operations or 12 MiB a second, or less, writes kept over 90% of their
rate, and erasures waited. With 12 MB/s of large values to each of two stores, a power loss cost 23 s, and then 20 s or more of retries.
And a node of each engine was emptied, and killed up to four times as it started.

Two warnings are only noise. An authority node warns once at each start that the gauge `cenotaph.store.backlog` is already
registered. With TLS, a store node that is stopped cleanly logs about five `Can't invoke task later as EventLoop rejected it`, as it
closes its connections. Both have since been mended.

### A flood of erasures

After 260 calls of 1,000 erasures and the power loss of two machines, the fence group answered nothing for about 60 s, while its log
grew. Restarted stores could not commit their incarnations. Barriers passed, and no promise was broken.

**The cause was a retry storm that fed itself.** The client asks another node after 0.3 s, so every call reaches every node. Each
node kept two commands of 2 MiB in flight, about 100,000 subjects. A leader that needs over 5 s for all those applies each command
after it has timed out. No caller is answered, and the room goes to their retries. A read waits until the leader has applied what is committed, so it
times out too.

Run 3's workload and last two faults, on new machines, failed no read on the leader. Making the busiest machine the leader gave a stall of about 10 s. With two
busy loops and a profiler on it as well, reads failed for 95 s, until the load had ended. The followers held nearly all the tombstones
after 20 s. The leader's applying thread was runnable all the time and got 15 to 45% of a core; 52% of its samples under
`FenceState.apply` were in `FenceLog.history`, looking up subjects. No lock or disk was to blame.

Each row is one run of a single flood, with two machines losing power 5 s into it and busy loops beside the leader. The hosts' speed drifted by a factor of two between runs,
as the set-up's rate shows. Starting the profiler itself stalls the leader for seconds.

| On the leader's machine | Erasures in flight on a node | Set-up, erasures/s | Reads failed for | Acknowledgement, p99 | Stores served in | Raft folder |
|---|---|--:|--:|--:|--:|--:|
| 2 loops, profiler | 4 MiB, one queue | 47,000 | 95 s | 99 s | 87 to 89 s | 122 MB |
| | 512 KiB, own queue | 44,000 | None | 20 s | 10 to 12 s | 48 MB |
| | The same, and a more patient client | 24,000 | Twice 5 s, on one node | 34 s | 12 to 18 s | 52 MB |
| | 128 KiB, own queue | 35,000 | 13 s, from the profiler's start | 30 s | 9 to 20 s | 40 MB |
| 2 loops | 4 MiB, one queue | | 5 s | | 11 to 18 s | 60 MB |
| | **160 KiB, own queue** | 31,000 | None | 20 s | 12 to 17 s | 48 MB |
| 6 loops | 4 MiB, one queue | | 24 s, until another node led | | 25 to 30 s | 117 MB |
| | **160 KiB, own queue** | 32,000 | None | 25 s | 14 to 23 s | 44 MB |

The two runs with gaps were stopped before their reports. The other six had no violation.

Short of a storm, the change shows no gain in the time to come back. In run 3's last fault the stores served in 9 to 12 s on the old code, and
in 13 to 25 s on the new, 40 minutes later. Machine A had slowed down meanwhile, for the old code too: its `up --wait` in the short
run went from 20 to 39 s. We did not separate the two effects.

| Option | Verdict |
|---|---|
| **Few erasures in flight** | Chosen. Five nodes hold 20,000 subjects, so the storm needs a leader that applies under 4,000 a second, or 10,000 if every call is of the largest size. Like 128 KiB, 160 admits four calls of 1,000; it also admits 500 calls of one. |
| **A queue and a budget for erasures alone** | Chosen. With less in flight the queue is longer, and a start would wait its 5 s there or be turned away. |
| No second node while the first answers other calls | Dropped. The log was no smaller, probably because every call has been copied before the first answer comes. |
| Drop a queued copy of an applied call, or make copies cheaper | Not built. It would save work, but a slower leader would still tip over. |

We had guessed the storm at first, and then wrongly cleared it. With only three processes killed, a store was back in 18 s with
commands of 2 MiB and in 21 s with 256 KiB. That leader was never 5 s behind, and short of that the size hardly matters. `ProposerTest` now
has a leader that applies 20,000 subjects a second: under the old limits, the flood is not answered in two minutes.

## The flood again

A second independent round is [recorded apart](measurements/fault-tests.md#on-separate-machines). It found two stalls, and the bench reported
no violation for either: [a halt that never ended](halting.md), and this one.

In run 12 a second flood and the loss of two machines came while a third authority node was still replaying the first.

| Seen | So |
|---|---|
| Of 286 single erasures sent to all five nodes over 120 s, two were acknowledged | The stall was the whole authority's |
| The flood was committed 14 s after it began, and `ledger` had confirmed it a second later | Commits worked, and the wait for a majority to apply did not |
| Three restarted stores, on two machines, got their fences within 0.5 s of each other, 108 s after their start | A start waits for that majority too |

We inferred the retry storm again, this time on the followers: an erasure left the limit once the leader had applied it. Nothing was profiled.
It now stays in flight until a majority has. The same seed and schedule then did not stall, but that is weak evidence alone: run 1
had that schedule and the old limit, and its stores waited only 32 s.

What went wrong in the checking:

- The first two faults meant for a snapshot's transfer watched the wrong folder, and a third came so early that no transfer was seen. Runs 11 and 14 hit one.
- A fault meant for a purge of `ledger` found none under way four times. It struck anyway, and the manual does not count it as one.
- On a machine whose outgoing ports begin at 16,384, a restarted test node found its port taken, and `CenotaphTest` then waited without end.
  It now has a time limit.
