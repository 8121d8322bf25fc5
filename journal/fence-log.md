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
