# Beside Kafka

## The goal, which was missed

The goal was twice Kafka's rate on `log-only.json`, with a p99 within 50 ms. Both keep three synced copies of three shards, and all of a system's servers share 8 cores.
`testing/bench/kafka/compare` runs either one. Kafka 4.4.0 has `acks=all`, two copies in sync, `flush.messages=1`, and batches of up to 1 MB.

## On the disk

All runs here were on one quiet 32-core virtual machine, with 10 s of warm-up and 6 s measured. Each row is **one run**.

| | Offered | Stored a second | p99, ms | CPU-s a million | Disk bytes a write | MB/s |
|---|--:|--:|--:|--:|--:|--:|
| Kafka | 1,000,000 | 740,858 | 4,506 | 5.5 | 669 | 496 |
| Kafka, five requests in flight and a 10 ms linger | 1,000,000 | 794,020 | 2,214 | 3.4 | 683 | 542 |
| Kafka, eight producers | 2,000,000 | 599,080 | 23,265 | 2.3 | 671 | 402 |
| Cenotaph, before [records stayed bytes](records-as-bytes.md) | 700,000 | 359,402 | 8,049 | 19.0 | 1,433 | 515 |
| Cenotaph, after | 700,000 | 278,601 | 9,568 | 15.1 | 1,668 | 465 |

Nearly two million of Cenotaph's writes failed in each of those runs, where Kafka's producers blocked instead.

**Both are bound by the disk**, which [sustains about 500 MB/s](bytes-to-the-disk.md) of new blocks. So the ratio of the rates is the ratio of the bytes.
Kafka writes a value once in each copy. Cenotaph writes it twice, to its log and to its engine. Writing it once would give parity at best.
Twice Kafka would need 340 bytes a write, and three copies of 200 random bytes take 600. No design meets the goal on this disk.

## With folders in memory

| | Offered | Stored a second | p99, ms | CPU-s a million |
|---|--:|--:|--:|--:|
| Kafka, eight producers | 2,000,000 | 1,070,101 | 5,005 | 5.1 |
| The same | 3,500,000 | 1,722,507 | 12,829 | 3.4 |
| Cenotaph | 700,000 | 699,662 | 40 | 10.3 |
| Cenotaph, with 1.7 million failed writes | 1,200,000 | 911,442 | 5,370 | 8.7 |

The machine was new, and a page's first touch is slow there. Kafka ran first, so its figures may be too low.

In the last run Cenotaph's cores went to the authority (2.3), the engines (1.7), the nodes' loops (1.4), the logs (1.1) and the store nodes' compilers (0.6).
We had not expected the authority. It only answers barriers, and commits 1,000 refusals and 5 erasures a second. Its profile is flat: a third is its
compiler, and most of the rest is Ratis and gRPC running code that is not compiled yet. A run of 16 s does not outlast that.

Without those fixed costs, a write takes about 5 µs over the three copies. Kafka takes 2.3 to 5.5 in all, and has no fence or index.
Twice its rate on 8 cores would allow 2.3 µs, and the engines alone take 1.9.

## What would come next

1. Let the append log share the write log's segments when there are three copies. That halves the bytes, and removes the engine's encoding and `pwrite`.
2. Have one node index a sealed segment, and send the index to the others.
3. Measure over minutes, so that the compilers have finished.
