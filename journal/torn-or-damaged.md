# A torn tail, or damage

## Problem

`RecordFile` cut a file at its first bad checksum. One flipped bit in the audit spool therefore dropped every later refusal
without a word. Reading the other formats for the same mistake found five more cases:

- A damaged last frame of the write log passed for a torn write, so confirmed rows vanished.
- The repair of the Raft log's open segment cut at any bad entry, and a recovery replayed what was left as if it were all.
- A sweep journal file that lost whole records from its end looked sound, and the next file's progress covered them.
- A blob above 1 MiB had no checksum once it was in a pack.
- The fence log was checked only at a start. A bit that flipped later in an id made an erased subject look live.

## The rule

Bad bytes are a torn write only if nothing shows that they were once synced. A sound record further on shows it.
`RecordScan` looks for one at every position, since the damage may be in a length. The hard case is the last record.

| Option for the last record | Verdict |
|---|---|
| Call it torn | The old behaviour. In an idle store the newest write stays exposed for good. |
| Call it torn only if it ends in zeros or at the file's end | A flipped length looks just like that, and values may end in zeros. Not built. |
| A second sync for a commit record | It doubles the cost of a commit. Not built. |
| **An empty record after the sync, itself not synced** | Chosen. It can reach the disk only after the record has. If a power cut takes it, the next start writes it again. |

[The write log's entry](write-log.md) says that catching this would take a second sync. That was wrong: the mark needs none.

The write log writes its mark only when its queue is empty, after it has answered, and the next frame overwrites it. A
throw-away program timed the log alone, with 200-byte rows, on a machine at a load average of 50 to 130. On the shared disk
the rate of one build varied threefold between runs, which showed nothing. On tmpfs, medians of five alternating runs:

| Writes in flight | Log thread's CPU for a write, before | After | Latency p50, before | After |
|--:|--:|--:|--:|--:|
| 1 | 7.2 µs | 7.4 µs | 5 µs | 5 µs |
| 64 | 0.67 µs (0.61 to 0.92) | 0.83 µs (0.67 to 0.85) | 55 µs | 63 µs |

The ranges overlap. A sync that takes no time is the worst case, because the queue is then most often empty.

## What each file does about damage

| File | Response | Why |
|---|---|---|
| Audit spool | Ships the rest, keeps the bad bytes, and audits `spool_damaged` | It is the only copy, and its batches are independent |
| Sweep journal | Ends there, so the node sweeps again | Later progress would cover the hidden sweeps |
| Write log | The node stays out | The rows were confirmed |
| Raft log | A member keeps a copy, cuts and refetches; a recovery refuses | The start-up gate already takes every disk for old |
| Fence log | A store refetches; the authority stays out | Each check depends on all before it, so nothing later can be verified |
| Append log, packs, checkpoints | The read or the start fails | They are synced whole before anything names them |

Ratis syncs several entries at once, so a power cut can keep a later page and lose an earlier one. That is then called damage,
which costs a member only a copy of one file. Ratis writes no marks, so its last entry still counts as torn and is refetched.
No file can tell that it was cut at a record's boundary. Only a witness elsewhere can, such as the journal's next file.

## One layout, or one reader

Rewriting every format to one layout would have meant migrating every write log and segment, while keeping the old readers for
that. So the layouts stay. They share `Checksum`, and those that can have a torn tail give `RecordScan` a small `Framing`.

## One spool

Operators' actions had their own spool, shipper, service and failover loop. They are now a field of the batch that carries
refusals, so the old spool's records need no migration. Putting actions through the participant's spool would not do, because an
operator repairs a node just when it has no participant. So a store node opens the spool once and lends it to each.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

Every file has checksums. A node cuts off a torn last record, which was never confirmed, and mends by itself whatever it can fetch or compute again. These cases need you:

| Damage in | What to do |
|---|---|
| The write log of a shard's only copy, where the data still needs it | Repair the copy. |
| An engine's files, or the part of the log that it has borrowed, so that a read, a purge or the start fails | Move the whole data folder away, or restore a backup. |
| A backup | A restore, a repair and a replica that has rows all refuse it. Back up a sound primary again, or run `accept-loss` on the replica to take it as it is. |
| The audit spool | Read the `spool_damaged` event, which records the gap and names the file that keeps the bad bytes. |
| An authority node's fence log | Empty that node's data folder. |
| An authority node's open Raft segment | The node fetches it again, and keeps the bad one as `damaged-log` for you to inspect. |
