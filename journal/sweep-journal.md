# Making a sweep durable without flushing the engine

## The problem

A receipt may go out only once the sweep and the progress that covers it are durable, in one unit with the rows.
The engines have no log of their own: the store's write log already makes writes durable, and a second one would
write every row twice. But a sweep is not in the write log, since each replica sweeps for itself.

## Options

Measured with a throw-away program on a shared 32-core AMD EPYC virtual machine (load average about 8): a
key-value store of 10M rows, and 60 erasures with 2,000 writes of 200 bytes between them.

| Option | One commit, median / worst | Verdict |
|---|---|---|
| Flush the engine for each commit | 5.3 / 251 ms | Holds up the engine loop, leaves a tiny table file for each erasure, and needs the same again in the other engines |
| RocksDB's own log, for sweeps only | Not built | Covers two engines of five |
| **A redo journal of targets, synced** | 0.84 / 14.7 ms | Chosen. One implementation for every engine. |

On a store of 45M rows, at a load average near 60, the medians were 14.6 ms for a flush and 1.7 ms for the journal.

In bulk, with 1,000 targets a commit, the journal took 680,000 to 790,000 targets/s at that load, and 110,000 to
290,000 at a load average near 100.

## The orderings that matter

Each has a test in `JournaledEngineTest`.

- **A redone sweep can remove live rows.** A tombstoned subject is swept at every generation. If it is then reopened
  and written to, redoing that sweep after a crash removes the new rows too. That is harmless only if the log is
  replayed from before them. So a checkpoint takes its log marker first and cuts the journal second.
- **The cut must take uncommitted sweeps with it.** The obvious design writes targets when they are committed. Then
  sweep, reopen, write, checkpoint, commit leaves the sweep after the cut and the row before the marker, and a crash
  loses an acknowledged write. Dropping those targets at the cut is wrong too: a commit may cover them while the
  flush is still running. They are written and synced before the cut.
- **A sweep that removed nothing is journalled.** The row may have gone by an unflushed delete or acknowledgement.
  After a crash it is back, and replay refuses a delete for an erased subject.
- **A backup has no journal.** Its progress is read before the engine's snapshot begins, so the snapshot holds every
  sweep that the progress covers. Later sweeps are simply asked for again.
- **Damage rewinds.** Progress follows the sweeps that it covers, so any prefix of the journal is consistent. A bad
  record drops everything after it, later files included, and the node is quarantined like any other that has lost
  progress.

## Cost

A start redoes the whole journal at the engine's sweep rate, so the store takes a checkpoint early when it grows.

An erasure commits twice, and both syncs first ran on the engine loop, where reads and applies waited for them. They now have a
loop of their own (`Engine.commitsAside`). That is safe because a commit is asked for only after the sweeps that it covers have
returned, and it writes every finished sweep ahead of its progress. The gain was not measured apart.
