# Holding 40M tombstones on every node

## The problem

The gate looks up every write's subject, exactly: a false hit refuses a live customer, and a miss brings back an erased
one. The budget is 32 bytes of memory for each tombstone with UUID ids, and 15 s to restart.

## Options

Measured with UUID ids on a shared 32-core virtual machine.

| Option | Memory for each | Verdict |
|---|---|---|
| `HashMap<String, Long>` | 116 bytes (measured at 5M) | 4.6 GB on every node |
| A 128-bit hash and the generation | 27 bytes at three-quarters load (calculated) | Not exact, and the sweeper still needs the ids |
| Bloom filter in front of RocksDB | Not built | Puts a storage engine into the library that other teams embed |
| **40 bits of hash and a position, checked against the file** | 14.3 bytes at 40M | Chosen |

A live subject costs 0.44 µs at 40M tombstones (0.29 µs with transparent huge pages), nearly all cache misses. A subject
with a fence costs 3 µs, for one read of a block of 64 records. The file takes 22 bytes a tombstone, because a canonical
UUID is packed into 16. Appending runs at 1.2M a second.

The generation needs no flag: erasing and reopening each add one, so the even ones are tombstones.

## Every node holds the whole log

A shard needs only its own subjects' fences. Keeping them all makes positions dense, lets each node check the hash
chain, and makes any one store's copy enough to rebuild a lost authority. The price is that a shard's fence memory does
not fall as shards are added.

## A wrong guess

The estimate for opening 40M entries was 7 s: 4 for SHA-256 and 3 for the index. It took 24 s. The chain forced one
thread, and each insert missed the cache several times. Each segment now starts with the hash before it, so segments are
checked side by side and their links afterwards, and the index's 256 tables are filled in parallel. That takes 3.4 s on
32 cores and 6.6 s with the JVM limited to 4.

## On a running cluster

Measured again under a node's JVM options, which limit inlining and show it four cores, on a shared machine, one run each.

| 40M UUIDs | Before | After | Why |
|---|--:|--:|---|
| Heap for each | 21.6 bytes | 14.9 | A table of exactly 2 MiB, with its header, took three of G1's regions. Tables are now two entries shorter. |
| CPU to check and append | 53 s | 38 s | The chain is hashed in one buffer, and hex digits are read from a table. |
| CPU to open | 28 s | 15 s | The same, and the index is built a table at a time, at its final size (that step alone: from 22 s). |

## The index leaves the heap

Write p99 was 44 ms with 40M tombstones and 19 ms with none, in a comparison that had other differences too. The launcher's heap also
had no room for the index past 50M. The suspects were marking cycles, heap growth, page-cache misses on the log, and cache misses.

One cluster with 40M tombstones and no rows was kept, and each run started from a copy, with GC logs on: 200,000 writes/s, 20 s measured.
Builds and tests kept four to six cores busy throughout.

| Index | Write p99 | Search's p99 | Pauses on 22 nodes: sum, longest, over 20 ms | Marking cycles begun |
|---|--:|--:|---|--:|
| On the heap | 42.9 ms | 159 ms | 1,466 ms, 388 ms, 11 | 0 |
| Outside it, same hour | 33.3 ms | 31 ms | 417 ms, 31 ms, 1 | 0 |
| Outside it, three later runs with a quicker client | 29.7, 26.5, 27.6 ms | 25 to 29 ms | 335 to 355 ms, 32 ms, 1 or 2 | 0 or 1 |
| No tombstones, alternated with those | 29.3, 21.9, 32.1 ms | 22 to 29 ms | 297 to 484 ms, 34 ms, 0 to 3 | 0 or 1 |

The first guess, marking without a break, was wrong: no cycle began in the measured time. The index had used up the heap that a node
starts with, so the heap grew under load, a few regions in each mixed collection, and `AlwaysPreTouch` touched them inside the pause.
The search node went from 1,288 to 1,544 MiB in eight pauses of 19 to 196 ms.

| Option | Verdict |
|---|---|
| Start with a heap larger by the index's size | Not built. The index grows while a node runs, and any maximum is a day on which every node dies. |
| A mapped file | Not built. Every insert dirties a page, so bulk erasure would keep rewriting 0.5 GiB on each node, and a look-up could wait for the disk. |
| A Bloom filter in front | Not built. It trades one cache miss for another, and the index is still needed. |
| The JDK's direct buffers | Not built. An outgrown table is freed only after a marking cycle, which may never come. |
| **Netty's direct buffers, freed at once, with a lock for each table** | Chosen |

It has three prices. The launcher's limit of 512 MiB on direct memory had to go, so that no longer catches a leak of network buffers.
The tables lose transparent huge pages. And appending is slower. Side by side on four crowded cores, at 12M entries, two runs each:

| | On the heap | Outside it |
|---|--:|--:|
| A live subject's look-up | 462, 490 ns | 645, 602 ns |
| Appending them all | 13.4, 9.2 s | 18.3, 13.1 s |

Tables then grew by a quarter at a time. They now grow by half, which was not timed by itself. Bulk erasure ran at 96,000 a second on the
shared machine, against 150,000 recorded before and about 115,000 for the old build at idle priority that day. The two builds were not
compared under the same conditions, so how much of that is this change is not known.

## Seals, and no saved index

| Option | Verdict |
|---|---|
| Save the tables | Not built. 11 GB more on 22 nodes, of 45 allowed, and a wrong file would mean a missed tombstone. |
| Save five bytes of hash for each entry | Not built. 4.4 GB, and the inserts remain. |
| **Save the chain's hashes and a CRC for each full segment** | Chosen. 0.5 bytes an entry, and the index still comes from the log alone. |

| Opening 40M, on four crowded cores | CPU |
|---|--:|
| Before | 11.1 s |
| With seals | 8.7 s |
| With UUIDs spelt by arithmetic, and the index's cache misses overlapped | 7.2 s |

The estimate was 4 s.

Two things went wrong on the way:

- The first seal kept a hash for every 1,024 entries rather than every 64, to save heap. A barrier's answer to a node that lags needs the
  hash at an old position. That took most of each authority node's network thread, and bulk erasure fell to 50,000 a second.
- An open log showed 680 MiB of direct buffers for 510 of tables. The JDK reads a file through a direct buffer of the whole length, and
  about thirty of a segment's size were awaiting collection. Reads are now 128 KiB at a time, which left 514 MiB.

## Restarts

With seals, on the shared machine, the search node took 15.7 s and the authority node 13.0 s, against 13.7 and 14.98 before. The log was
not most of it. The search node had replayed its 470,000 writes after 11 s, and then spent 4.4 s on a checkpoint whose only purpose was to
record the new epoch. It now relabels its last checkpoint. The next run took 4.5 and 6.0 s, but the machine had fallen quiet, and its
write p99 was 11.9 ms rather than 31. Most of that gain is the machine's.

Not tried: opening the log while the engine and the servers start.

## A new node

Fetching took 52 s, and the node then swept for 40M subjects in a store with no rows. Now it scans the store before its gate admits
anything. If there is no row, none can predate the fences that the gate then holds. It served 2.5 s after it had the fences.

A wider rule, that a scan which finds no *erased* row confirms everything, is unsafe. A row may be gone by a delete that the engine has not
flushed, and that replay will refuse after a crash. Only a journalled sweep covers that.

The node's gate thread was 95% busy in the fetch, part of it on rounds that each brought 32 fences while 8,192 were on their way. Waiting
for the large answer took the fetch from 54 to 49.6 s, in single runs on different nodes, the first at idle priority. Asking for the next batch before appending
the last was not tried.

## A filter before the index, and no sync on the loop

With 40 processes on 32 cores, `FenceTable.positions` was the hottest method, at 0.3 cores. A look-up took a lock and five dependent reads.
A Bloom filter of 256 KiB now answers first, from one word. With 100,000 fences it passes under 2% of live subjects on to the index. It does not grow, because
a large one would miss the cache too, so past a million fences it is skipped. Its gain was not measured by itself.

A segment that filled was synced and sealed inside `append`, on the loop that serves every request. A store node now leaves that to
its next sync, on another thread. A start used to take the next segment's existence as proof of that sync, and now takes the seal. The authority still syncs
in `append`, since nothing else there does. The stall that this removes was not timed.
