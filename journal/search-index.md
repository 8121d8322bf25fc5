# Search: rows in RocksDB, words in four Lucene lanes

## The problem

Up to 65,000 documents/s, a fifth of them overwrites. Listings must see every earlier write, and five erasures a second
should each be swept and verified, index included, in about 50 ms. Lucene shows a write or a deletion only after a
refresh, which flushes everything buffered.

## The design

Rows live in the key-value engine, so a listing needs no refresh. The index is split by subject into four lanes, each
refreshed about every 1,000 documents, so a verifier waits for one small flush in one lane. A crash can leave either half
ahead, so every sweep goes to both, even if it removed no row, and the verifier counts in both.

## What indexing costs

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

## The whole engine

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

## Missed

- **65,000 documents/s with erasures in 50 ms is not shown.** The median met it in the one run on a quieter machine, and the
  tail never did. A saturated lane has up to 4 MiB of text queued ahead of the verifier. Measure again on an idle machine.
- Absent subjects are slow in a full index: 100,000 took 2.1 s to sweep and 3.6 s to verify, since each is sought in every
  segment. A Bloom filter on the subject field is the next thing to try.
