# Search: rows in RocksDB, words in Lucene

## The problem

Up to 65,000 documents/s, a fifth of them overwrites. Listings must see every earlier write, and five erasures a second
should each be swept and verified, index included, in about 50 ms. Lucene shows a write or a deletion only after a
refresh, which flushes everything buffered.

## The first design: four lanes

Rows live in the key-value engine, so a listing needs no refresh. The index is split by subject into four lanes, each
refreshed about every 1,000 documents, so a verifier waits for one small flush in one lane. A crash can leave either half
ahead, so every sweep goes to both, even if it removed no row, and the verifier counts in both.

### What indexing cost

Lucene alone, in memory, on one thread: 400,000 documents of 32 to 400 bytes, words drawn evenly from 65,536. The figures are
µs of thread CPU a document. All rows ran at the same time on a 32-core virtual machine that was **shared, at a load
average near 100**, so compare them only with each other.

| Documents a refresh | Variant | Add | Refresh | Merge | Total |
|---|---|---|---|---|---|
| 1,000 | positions, default merging | 11.8 | 19.6 | 20.4 | 51.8 |
| 1,000 | no positions | 11.4 | 18.1 | 19.0 | 48.4 |
| 1,000 | no positions, no id term (no overwrites) | 10.6 | 14.7 | 18.4 | 43.6 |
| 1,000 | no positions, merge floor of 0.1 MiB | 10.9 | 18.9 | 12.7 | 42.5 |
| 1,000 | the same, 20 segments a tier | 11.1 | 18.9 | 12.0 | 42.0 |
| 4,000 | no positions | 16.8 | 16.8 | 8.4 | 42.0 |
| 20,000 | no positions | 23.6 | 10.1 | 3.2 | 36.8 |
| 20,000 | positions | 26.4 | 11.0 | 2.8 | 40.2 |

Two guesses were wrong. Looking up the id for an overwrite was expected to dominate, and is a tenth. Large segments were
expected to be several times cheaper, and save about a quarter, because adding gets dearer as the buffer grows. So a design with
separate builders feeding `addIndexes` was not built. Positions stay, for phrases, and the merge floor is lowered.

### The whole engine

A throw-away program wrote 1.95M documents at up to 65,000/s, with an erasure for every 13,000. CPU is the whole process's,
compiler included. Each row is one run, and the machine's load dominates the latencies.

| Version | Load average | Documents/s | CPU µs each | Erasure, median | Slowest of 100 or more |
|---|---|---|---|---|---|
| First (mapped, default merging), skewed words | 16 | kept up | 58 | 16 ms | 372 ms |
| All files mapped | 97 | 48,000 | 75 | 71 ms | 1,637 ms |
| No file mapped | 91 | 52,000 | 92 | 72 ms | 1,386 ms |
| No file mapped, eight lanes | 103 | 51,000 | 101 | 64 ms | 3,245 ms |
| **Large postings not mapped** | 56 | 50,000 | 77 | 78 ms | 1,624 ms |
| The same, asked for 26,000/s (1.17M documents) | 46 | 26,000 | 93 | 31 ms | 168 ms |

Mapping nothing cost merge CPU. Mapping everything lets resident memory grow with the index, though at this size the
difference was only about 100 MiB. The chosen mix takes the CPU of the first; its memory was not measured on a large index.

In the chosen version, 250,000 rows were swept in 284 ms and verified in 60 ms. A first page took 0.14 ms and a two-word query
2.2 ms (medians).

### What it missed

- **65,000 documents/s with erasures in 50 ms is not shown.** The median met it in the one run on a quieter machine, and the
  tail never did. A saturated lane has up to 4 MiB of text queued ahead of the verifier. Measure again on an idle machine.
- Absent subjects are slow in a full index: 100,000 took 2.1 s to sweep and 3.6 s to verify, since each is sought in every
  segment. A Bloom filter on the subject field is the next thing to try.

## The second design: buffers that erasures can reach

On an idle machine the whole cluster collapsed at about 90,000 writes/s, with erasures of 10 to 20 s, and this engine was
the dearest by far. The first table shows why tuning could not help: small segments pay to flush and merge, and large
ones pay in `addDocument`. Both had to go at once.

- **An erasure flushes nothing.** Documents wait in our own buffer, where a sweep clears their bits and the verifier
  counts them. Lucene buffers nothing, so a fresh reader is cheap, and one index replaces the four lanes.
- **No `addDocument`.** The buffer keeps word numbers in arrival order. A counting sort inverts it, and Lucene writes it
  through `addIndexes`. Positions and norms stay, so phrases and BM25 are unchanged.
- **A segment is built aside** and added under a lock, with whatever was swept meanwhile, so that no count or patrol can
  see an erased document come back for a moment.
- **Overwrites are found by Bloom filter**, one for each segment, and deleted by document number.
- **Plain ASCII skips the tokenizer.** A seeded test compares the short cut with Lucene's analyzer.

A throw-away program fed the engine the bench's own values and subjects (`main.json`, a fifth overwrites) in batches of
100, with an erasure every 13,000 rows and a flush every million. CPU is the whole process's after the first fifth of the
run, less the generator's; it includes RocksDB and the compiler. The 32-core virtual machine was **shared**, and the same
code cost 17 µs in one run and 30 in another, so compare only within a pair. Pairs overlapped in time.

| Pair | Version | Rows | Rows/s | CPU µs each | Of that, engine loop | Sweep + verify, median and slowest |
|---|---|---|---|---|---|---|
| 1 | Four lanes | 0.6M | 17,600 | 93.8 | 2.8 | 132 ms, 1,061 ms |
| 1 | Buffers (profiler on) | 2M | 129,000 | 16.6 | 6.2 | 0.7 ms, 11 ms |
| 2 | Buffers | 3.5M | 61,400 | 33.6 | 12.0 | 1.2 ms, 30 ms |
| 2 | **With `ShortWords`** (profiler on) | 3.5M | 87,500 | 29.5 | 6.7 | 1.3 ms, 35 ms |

After the redesign a quarter of the profile was Lucene's `BytesRefHash`, almost all at the loads where it misses the cache. `ShortWords`
packs a word into a long and overlaps a document's look-ups. What is left is mostly Lucene writing postings, once for the
segment and once for the merge (18% each), and the compiler (18%).

Considered and not built: many rows in one document, which saves no postings when words are drawn evenly; leaving
overwritten documents in place, whose garbage has no bound; and dropping positions, which the first table prices at a tenth.

### Ten minutes

39M rows, asked for at 65,000/s, at load averages that reached 49 to 61: 29.6 µs a row; erasures 1.1 ms at the median, 64 ms at
p99 and 625 ms at worst (a tenth are drawn by traffic, so some are huge); 12 GB on disk; 2.5 GiB resident at the peak, with a heap limit of
1.75 GiB. RocksDB's cache was then halved to leave more room, and the run was not repeated.

### Missed

- **10 µs a document is not reached**, and the ten-minute run kept pace for eight minutes and ended 17 s behind. Whether the
  machine's load or the index's size caused that was not established.
- **Queries wait for the buffer.** Ten a second at 65,000 writes/s took 178 ms at the median and 457 ms at p99, and raised the
  cost of a row from 30 to 44 µs. The cure is to search the buffer in place.
- An absent subject took 3.7 µs to sweep and 3.2 to verify at 2M rows, but 17 and 16 at 39M. The key-value engine alone costs as much.

### The bench's text

It draws evenly from 65,536 words and cuts the last one short, so it is **harder than real text**, in which common words
stay in the cache. It was left so. Text made by the same recipe compressed 1.63:1 with zlib and 2.31:1 with xz; with a Zipf
exponent of 1 it compressed 2.30:1 and 2.96:1, past the 2:1 that a workload allows.

## The third design: buffers that queries can reach

At 350,000 writes/s in the cluster the indexer fell behind. `bench/engine` showed that a quarter of a document's cost was the
first merge, which every document went through within 25 s. Larger segments put that off, but a query had to wait for the
buffer to become a segment, and four times the buffer meant four times the wait.

- **A query inverts only its own words**, in one pass over the buffer's word numbers, and Lucene searches the result beside
  the index as one more segment. Phrases, prefixes and BM25 are Lucene's own. A seeded test compares the answers with
  those of an index that has no buffered document.
- **Buffers hold 262,144 documents, and 40 segments make a tier.** The first merge comes after about 10M documents.
- **Adding a document compares no id.** Subjects and ids go on hash chains, and overwrites are resolved when the buffer is sorted.

CPU in µs a document, 3M documents of `main.json`, the compiler left out. The first and last rows ran side by side, on a
**shared** machine at a load average near 90; the middle one ran a few minutes earlier, with 4M.

| Version | Engine loop | Indexer | Merges | In all, with RocksDB and the collector |
|---|---|---|---|---|
| Second design | 6.8 | 8.9 | 5.6 | 23.8 |
| Large buffers, read in sorted order where they lie | 5.2 | 9.1 | none yet | 17.2 |
| **Copied once into sorted order; terms sorted as longs** | 5.0 | 5.1 | none yet | 12.8 |

The merge is put off and not saved: a store that outgrows 10M documents pays it, once a document until about 400M. In the
cluster at 45,000 documents/s the indexer took 0.24 of a core, against 0.43 at 39,000/s before.

The wrong guess was that a larger buffer is cheaper by itself. It had left the processor's cache, so each of Lucene's passes
over the sorted documents missed once a document, and Lucene's radix sort once a byte.

### The collector

The larger buffers then caused the worst write p99 in the cluster: 155 ms in the search store, against 29 to 38 in the others.
Each segment left about 300 MB of arrays in the old generation, so the heap grew and mixed collections followed. The two buffers,
the sort's arrays and the blocks in which a segment is built are now reused. In `bench/engine`, side by side, the heap after
a collection had swung between 360 and 860 MB, with mixed pauses, and now stayed between 430 and 460 with none. The collector's CPU
fell from 0.54 to 0.19 µs a document.

In the cluster, one later run still had a stall of 0.5 s in the search store, with no long collection. A profiler was being attached at
the time, and the next run, without one, had the search store's p99 level with the others'. 15M documents at 61,000/s in `bench/engine`
cost 11.6 µs each, of which merging was 2.2, and peaked at 1.4 GiB resident.
