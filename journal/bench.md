# The bench and its checker

All figures are from a 32-core machine that was shared with builds and other clusters, at load
averages from 26 to 97. They show orders of magnitude, not capacity.

## Checking 100M writes in bounded memory

| option | verdict |
|---|---|
| Keep a model of every store in memory during the run | Grows with the run, adds collector pauses to the latency being measured, and cannot be rechecked. Not built. |
| One event log, sorted afterwards | Twice the disk, and an external sort to write. Not built. |
| **Split the history by subject as it is recorded** | Every promise is about one subject, so each part is checked alone and in parallel. Chosen. |

A write takes 18 bytes. The checker went through 32M events in 7.4 s and 44M in 5.5 s. The floor on its
memory is the largest subject: a whale's events are all in one part.

Values are derived from the write's id, and the final scan keeps only a CRC of each row. The id is not
inside the value, which may be shorter than an id, so the checker tries each write to the row's key.

Slices of one random pool would have made values free of allocation, but they repeat, and a
compressor with a large window would flatter the stores. Search values pull the other way: with wholly
random words nearly every term would be new, unlike any real text. They use 65,536 words, which
Deflate does not halve. A compressor that learns the whole vocabulary could.

## What the checker needs from the client

A job can be handed out before an erasure's acknowledgement and reach its handler after it. Judged by
the handler's clock that is a false violation, so a job carries the time at which its take was sent.
A take that waits up to 500 ms is judged from its start, which leaves a blind spot of that length when a
queue is idle.

`eraseAll` follows a subject to its newest generation. A duplicate request that is answered after a
reopening would therefore erase the subject again, rightly. The bench reopens only once both are answered.

## The generator

First guess: a thread for each 100,000 writes/s, since drawing and recording a write is cheap. On a
real cluster one thread fell 11.6 s behind at 50,000/s. With 64 clients and 9 nodes there are 576
streams, most writes leave in a batch of their own, and the caller's thread does gRPC's work for each.
There is now a thread for each 10,000/s, up to half the cores, and `send_delay_p99_ms` in every report
shows whether latency came from the bench.

That was not enough. While every thread wrote to every client, the send delay's p99 was 2.3 s at
100,000/s and 6.6 s at 200,000/s, and a flight recording showed threads blocked on the clients' stream
locks. With each thread given its own clients it was 52 ms at 200,000/s, and the process took 20 CPU-s
a million rather than 27. Each is one run, at load averages of 60 to 97.

Giving all of one wake-up's writes to one client would make large batches and a better score. It would
also make `writes.clients` meaningless, so a thread goes round its clients one write at a time.

| null sink, 1M writes/s | CPU-s a million | send delay p99 | load average |
|---|---|---|---|
| sleeps of at least 100 µs | 5.2 | 58 ms | 41 |
| **at least 250 µs** | 4.1 | 2.4 ms | 26 |

The loads differ, so the delays say little. On a real cluster at 100,000/s the bench's process took 48
CPU-s a million. In a profile, 65% of the Java samples were on gRPC's network threads, 10% on the clients'
timers and 20% on the bench's own threads, which include the clients' send path. Its G1 pauses were 13 to
46 ms, about one in 3 s, and they count in every latency.

## Set-up

Rows went in at 203,000 to 281,000 a second. A write is acknowledged before its engine applies it, so
at first traffic began with a backlog: for 23 s no erasure completed. Set-up now ends with a read of every
node, which waits for the engine; that took about 15 s more, and the first erasures then completed at once.

Erasing 2M subjects ran at 58,000 a second with 4 requests of 10,000 in flight, and no faster with 12.
The nodes were the busy processes, so the limit is theirs, and short of the 100,000 wanted.

## Isolating a node without root

| option | verdict |
|---|---|
| iptables or network namespaces | Need root. |
| A switch in the product | Tests code that production never runs, and could be left on. |
| A proxy setting | Ratis ignores it. |
| One relay port for each node | Knows the destination and not the source, so it cannot cut what a node sends. |
| **A hosts file for each JVM, and a relay address for each source** | Knows both ends, and nodes keep one shared configuration. Chosen. |

The relay holds bytes rather than closing connections: a reset is the easy failure, and silence is the one
that finds missing timeouts.

## Copying a running disk

Pausing for a whole copy would take seconds on a large store. The copy is made while the node runs, and
only what changed is copied under the pause. A file changed twice within one tick of the file system's
clock looks unchanged, so any file modified within 100 ms of a pass is copied again in the next.

## Two replicas' last markers

One run reported a lost write on `ledger-replica-b`. It was a marker from the run's last moments. Each replica waited only for its own last marker, so the other's could come later and still be on its way during the scan. Feeding replicas in groups widened that gap. Each replica now waits for the markers of all that share its primary.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

### What is checked

The history holds every attempt to write or erase, every read that returned rows, and every raw count. Each acknowledgement is
followed by reads and an export, and each completion by counts on every copy. About 100 confirmed writes a second are read back at once from every copy, which must refuse or have them. At the end the bench scans every store, reads the audit trail,
and verifies 100 certificates and the whole audit export. The checker uses none of the gate's code, and assumes that an unanswered
request may have happened.

| Promise | Violations |
|---|---|
| Nothing old gets in or out | `stale_write_accepted`, `erased_data_served`, `erasure_duplicated` |
| Complete means zero | `complete_while_store_down`, `pending_store_not_named`, `purged_before_verified`, `certificate_wrong` |
| The count stays zero | `rows_after_complete`, `erasure_lapsed` |
| Refusals are on record | `refusal_not_audited`, `audit_without_refusal`, `intent_missing`, `audit_export_broken` |
| Others are unharmed | `acknowledged_write_lost`, `write_stored_twice`, `acknowledged_job_returned`, `copies_differ`, `stale_read`, `row_changed`, `refused_write_visible`, `live_write_refused` |

### The report of 0.6.0

A run that cannot be finished, or that gets SIGTERM or Ctrl-C, reports only `gave_up`, with `why`, the `phase` and its `status`, and the `troubles` that the cluster's health showed. It keeps its folder unless a signal ended it.

| Field | Meaning |
|---|---|
| `writes_per_s` | Clients' acknowledged writes. Workers' and replicas' come on top. |
| `write_p99_ms` and the like | These include retries and the bench's own `send_delay_p99_ms`. They leave out refusals, and nodes under a fault. |
| `fault_began_s` | When each fault began. A restart waits for every copy to be in sync, and a store takes one split or drain at a time. |
| `excused_failures` | Clients' writes that failed in the end, to a shard that a fault had left with too few copies |
| `burst_answer_p50_ms`, `burst_answer_p99_ms` | For each burst of writes, how long an accepted sending took, without the retries before it |
| `bystander_failures`, `bystander_max_stall_ms` | Writes for live subjects, to nodes under no fault, that failed in the end, and their longest wait. A fault of the authority excuses nothing. |
| `ack_p99_ms`, `complete_p99_ms` | As the client sees them, whales apart |
| `unfinished_erasures` | Those still partial after a minute at the end in which none completed |
| `recovery_s`, `recovery_write_p99_ms` | For each fault, the time from its end until no older erasure is pending, and the target's write p99 meanwhile |
| `fault_stall_ms` | For each fault, the longest wait of an unexcused write that was due from its start until 10 s after its end |
| `settled_s` | For each fault and then each burst, the time from its end until the first of five seconds in a row with a write p99 within 25 ms |
| `writes_by_second`, `longest_wait_ms_by_second` | In a run with faults or bursts, the writes acknowledged in each second, and the longest wait of those due in it. `testing/bench/timeline` prints the nodes' logs on the same clock. |
| `cores` | What the whole machine's cores did on average. `host` is the share that a virtual machine lost to its host, and a run that lost over half a core ranks nothing. |
| `disk_sync_ms`, `longest_disk_sync_ms_by_second`, `write_p99_ms_by_second` | The times of a probe that syncs one block of its own every 5 ms, beside the writes' p99 in each second. They tell a slow disk from a slow product. |
| `takeovers` | The epochs that all shards gained after set-up |
| `replica_lag_p99_ms` | From a marker's acknowledgement until the replica shows it |
| `exports_answered`, `partials_seen`, `purges_seen` | How much those checks had to judge |
| `restores` | For each restore, the erased rows that came back with it, and how many were served |
