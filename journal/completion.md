# Completion is worked out, never stored

## The problem

An erasure is complete when the node that owns its subject, in every store, has confirmed it. With 40M erasures and
1,000 nodes, whatever is kept or done for each pair of erasure and node is too much. Stores also come and go: a new one
must be pending for every open erasure, and must not turn a complete one back to partial.

## Options

| Option | Verdict |
|---|---|
| A row for each erasure with its pending stores, updated by receipts | Not built. A receipt of two numbers would rewrite 100,000 rows, once for each store. |
| One set of complete positions: the intersection of every node's progress | Not built. Wrong for shards: one dead shard would hold up the subjects of all the others. |
| **Look up the owner's progress in each store, when asked** | Chosen. A receipt costs one union and one row for each range, whatever the range's length. |

For a store that joins late, the first plan was to save the set of open erasures in its registration. That means reading
every open erasure inside one command, millions of them after a long outage, and with shards the set does not compress
into ranges. Instead, each confirmed range on disk carries the state's revision, as do registrations and retirements. An
erasure was complete before a store joined if every earlier store had confirmed it, or been retired, at a lower revision.
Only an erasure older than a store pays for those reads.

## What is where

| State | Place | Grows with |
|---|---|---|
| Registry, incarnations, progress | Memory, immutable, published after each command | Nodes and their exceptions |
| Who asked and when | Table, one row for each request, keyed by its last position | Requests |
| When a range was verified, and by which incarnation | Table, one row for each newly confirmed range | Receipts |
| Rows removed, attempts, last error | Table, by node and position | Sweeps that removed a row or failed |

The table is RocksDB with no write-ahead log, and the working copy of the fence log is never synced. Every start discards
both and begins from a snapshot, so the two cannot disagree after a crash. A snapshot hard-links the full fence files and
the table files, and copies the one open fence file.

Readers take no lock against the applying thread. They hold a view with the log's end and the nodes' progress, and ignore
whatever the log and table hold beyond it. A confirmation is written after its reports, so a confirmed store always shows
its rows.

## Figures

The state machine alone, on one thread: 40M UUID subjects in batches of 10,000, and 14 stores of 72 shards, each node
confirming every 100,000 positions. One run, on a shared 32-core machine at a load of about 25, with files in the page cache.

| Measure | Result |
|---|---|
| Erasures applied | 483,000/s |
| One receipt, without reports | 5.6 µs |
| Whether an erasure is complete | 0.47 µs |
| An erasure's full status over 14 stores | 89 µs |
| Snapshot | 0.28 s |
| Restore, in a new process | 5.8 s |
| Disk | 840 MB of fences; 10 MB of table for 403,200 receipts |
| Heap after the restore | 864 MB, where the index's arrays add up to 537 MB |

## Still open

- A node sends a receipt at least every few seconds while erasures trickle in, and each is a row that is never merged. The
  table therefore grows as time times nodes, by about 25 bytes a receipt.
- Every waiting id is checked again after each change. The cost is bounded, at a million ids, and stays off the loop that
  commits, but an index by the node being waited for would be cheaper.
