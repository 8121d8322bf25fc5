# The write log

## Problem

Five engines need the same promise: an acknowledged write survives the loss of the data folder, and
replicas can follow it. A node may take 150,000 writes/s, and a sync costs at least 0.2 ms, so
writes must share syncs, and a sync should not wait for the file system's journal.

## Telling a torn write from damage

Cutting the log at the first bad checksum is the usual rule. It turns one flipped bit into the silent
loss of everything after it.

| option | verdict |
|---|---|
| A frame for each client batch, many to a sync | A power cut may keep a later page and lose an earlier one, so a good frame after a bad one proves nothing. Not built. |
| **One frame for each sync** | Only the last frame can be torn, so any sound frame header further on proves damage. Chosen. It also makes one checksum and one `write` call for each group. |

The search for a later header runs over users' values, so the header's checksum includes a random
log id. A test stores another log's frames as a value and tears it. Damage to the last frame itself
still looks like a tear; catching that would take a second sync for every group.

`core.RecordFile` was not used because it only appends, and cannot overwrite prepared space.

## Prepared space

One writer, `pwrite` and `fdatasync` from a Python script, 1,600 of each kind in alternating rounds,
ext4. The 32-core machine was shared, at a load average of about 65.

| frame | append p50 / p99 ms | overwrite zeros p50 / p99 ms |
|---|---|---|
| 256 B | 0.26 / 3.40 | 0.18 / 1.47 |
| 32 KiB | 0.46 / 6.69 | 0.21 / 4.29 |

So the next segment is filled with zeros on another thread. That writes every log byte twice, so
a busy log now goes without (`write-tail.md`). Reusing old segments
would save the zeros, but would keep erased bytes in live files. Segments are named by sequence
rather than first offset, so moving to the next takes no rename or folder sync on the write path, and
a missing file shows as a gap. If the next is not ready, the current one just grows.

## Identity

The first plan was one random id for the log. It misses the likeliest accident: an old copy of the
log is put back, keeps its id, grows, and gives a replica different records at offsets that it
already has. A hash chain would catch that, but a purge that rewrites frames would break the chain.
Epochs catch it and survive a rewrite: each start adds a random id and its first offset, and every
checkpoint names one.

A machine with all its folders empty looks new. The only witness is the authority's incarnation
number, so an empty log that has had fewer starts than that keeps the node out.

## Measured

One key-value primary with one replica and three authority nodes, 200-byte values, one open-loop
client, 150,000 writes/s for 15 s, on the shared machine at a load average of about 55. All
2,250,000 were accepted. The primary's CPU, by thread:

| thread | CPU-s for a million writes |
|---|---|
| RocksDB flush and compaction | 3.2 |
| engine loop | 3.1 |
| gRPC | 2.4 |
| log: encode, write, sync, answer | 0.95 |
| gate | 0.85 |
| replica feed | 0.24 |
| preparing segments | 0.11 |

Write p50 was 5.6 ms and p99 149 ms. With the machine that oversubscribed the p99 cannot be blamed on
anything; it needs a quiet run, with an eye on engine flushes that share the log's disk. At a load
average of 115, an offered 300,000/s gave about 217,000/s, and the rest were answered as overloaded.

## Wrong guesses

A clean stop closed the engine loop and then took its checkpoint, on the assumption that the loop
would finish its work. A batch that scheduled its successor lost it, so the checkpoint could fall
short of the last acknowledged write. Replay covered for it; a test that counts replayed records
showed it under load. The stop now waits for the engine.

The data folder at first took a start's new epoch straight away. If replay then met damage, a good
copy of the log did not know that epoch and was rejected as another history. The folder now names the
epoch of the log's last record until it has rolled forward.
