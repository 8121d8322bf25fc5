# Forty million tombstones

Tombstones never expire, and every node holds them all. This page gives what 40M cost, with UUID ids.

    testing/bench/check workloads/forty-million.json

That run erases 40M subjects, sends 200,000 writes/s for 80 s, kills a store node and an authority node, and checks its history.
It takes five minutes. The figures are from one such run, at `7ed85b6`, on a 32-vCPU AMD EPYC virtual machine.

| Measure | Goal | Result |
|---|---|---|
| False refusals and missed tombstones | None | None in a history of 96,121,349 events |
| Memory for each tombstone | 32 bytes | 14 bytes: 510 MiB more for each process |
| Largest process | 3 GiB | 2,888 MiB, an authority node, in a run that exports the audit trail; `search-0`, 2,334 MiB |
| Disk at the end | 45 GB | 32 GB, of which the 22 fence logs take 20 |
| A store node back in service, under load | 15 s | 6.2 s |
| An authority node back in service, under load | 15 s | 6.7 s |
| A new node given the fences | 60 s | 49.6 s, start-up included, in [another run](#a-new-node). It served at 52.1 s. |
| Write p99 against a cluster with none | Within 10% | 11.4 ms against 11.1; in the worst store, 12.1 against 11.5 |
| Erasing them | 100,000 erasures/s | 273,000. At `271ba5a`, where erasures stay in flight longer, the first 3.5M ran at about 160,000, on a busier host. |

The memory and the write p99 are from one pair of runs at `3e5927d`. The run with none is the same file with `already_erased` at 1,000. With builds on six of the cores,
three pairs had means of 27.9 ms with the 40M and 27.8 without, but single pairs differed by up to 21%. Erasing then ran at 96,000/s,
and an authority node took 13.0 s to restart.

## Memory

The index has eight bytes for each entry, in tables that are 50 to 75% full: 11 to 16 bytes a tombstone. It lies outside the heap, in
direct buffers, so it adds nothing to collections and needs no setting as it grows. The heap holds 0.6 bytes a tombstone.
A process passes 3 GiB soon after 50M tombstones, by extrapolation from the largest above.

The launcher allows direct buffers up to the machine's memory. A JVM of your own that embeds `participant` allows as much as its heap's
maximum, unless it is given `-XX:MaxDirectMemorySize`.

A live subject's look-up touches no file. An erased subject's reads one block, so that ids are compared exactly.

## Restarts

A start reads the whole log and builds the index from it, on up to four cores. The index is never saved, so it cannot be stale.

Beside each full segment of 262,144 entries lies a **seal**, `fences-N.seal`, with the chain's hashes and a CRC-32C of the segment.
A segment that matches its seal is not hashed again. If the seal is missing, damaged or for other bytes, the start checks that
segment's chain entry by entry and writes a new seal.

The store node in the table is `search-0`, which also replays its writes since the last checkpoint.

## A new node

The figure is for `documents-replica-0` on an otherwise idle cluster, with builds on up to six cores, stopped, with its `data`, `log`, `backups` and `spool` folders
removed, and started with `cenotaph start --wait`. One thread checks and appends the fences, so the time grows with their number:
60 s is reached at about 48M.

A node whose store holds no row [skips the sweeps](../../docs/architecture.md) for the erasures that it has just fetched. A store
that has rows and no progress, or no `Custody`, or that judges writes itself as PostgreSQL and Redis do, sweeps for every one. That has
not been timed at 40M.
