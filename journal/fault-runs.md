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

We then put mutants into real clusters; [the manual](../docs/fault-tests.md#the-bench-against-broken-builds)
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
log segments had landed. [The manual](../docs/fault-tests.md#on-separate-machines) has each run.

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
