# Beside Kafka

## The goal, which was missed

The goal was twice Kafka's rate on `log-only.json`, with a p99 within 50 ms. Both keep three synced copies of three shards, and all of a system's servers share 8 cores.
`testing/bench/kafka/compare` runs either one. Kafka 4.4.0 has `acks=all`, two copies in sync, `flush.messages=1`, and batches of up to 1 MB.

## On the disk

All runs were on quiet 32-core virtual machines. These had 10 s of warm-up and 6 s measured. Each row is **one run**.

| | Offered | Stored a second | p99, ms | CPU-s a million | Disk bytes a write | MB/s |
|---|--:|--:|--:|--:|--:|--:|
| Kafka, one request in flight | 1,000,000 | 740,858 | 4,506 | 5.5 | 669 | 496 |
| Kafka, five requests in flight and a 10 ms linger | 1,000,000 | 794,020 | 2,214 | 3.4 | 683 | 542 |
| Kafka, eight producers with one request in flight | 2,000,000 | 599,080 | 23,265 | 2.3 | 671 | 402 |
| Cenotaph, before [records stayed bytes](records-as-bytes.md) | 700,000 | 359,402 | 8,049 | 19.0 | 1,433 | 515 |
| Cenotaph, after | 700,000 | 278,601 | 9,568 | 15.1 | 1,668 | 465 |

Nearly two million of Cenotaph's writes failed in each of those runs, where Kafka's producers blocked instead.

**Both are bound by the disk**, which [sustains about 500 MB/s](bytes-to-the-disk.md) of new blocks. So the ratio of the rates is the ratio of the bytes.
Kafka writes a value once in each copy. Cenotaph writes it twice, to its log and to its engine. Writing it once would give parity at best.
Twice Kafka would need 340 bytes a write, and three copies of 200 random bytes take 600. No design meets the goal on this disk.

## With folders in memory

The two took turns three times, with 12 s of warm-up and 6 s measured. Kafka had five requests in flight. The machine's memory had been touched once beforehand.

| | Offered | Stored a second | Failed writes | p99, ms | CPU-s a million |
|---|--:|---|---|---|---|
| Kafka | 1,000,000 | 1,006,564; 1,000,023; 1,000,014 | None | 48; 13; 13 | 6.8; 3.7; 3.8 |
| Cenotaph | 1,000,000 | 1,037,876; 849,376; 977,400 | 0; 712,548; 144,056 | 3,762; 5,702; 4,301 | 7.4; 9.3; 8.1 |
| Kafka, eight producers, one run | 3,000,000 | 3,114,236 | None | 475 | 2.4 |

A rate above the offered one is the warm-up's backlog. The host was busy during Kafka's first run.
**Cenotaph's ceiling is about a million a second, which is at most a third of Kafka's.** In one earlier run it held 700,000 with a p99 of 40 ms.

A first attempt had Kafka at only 1.07 and 1.72 million. That was unfair to it. It had one request in flight, and ran first on a new virtual machine, where a page's first touch is slow.

Cenotaph's cores went to the authority (1.9 to 2.2), the engines (1.8), the nodes' loops (1.3), the logs (1.0) and the store nodes' compilers (0.8).
We had not expected the authority. It only answers barriers, and commits 1,000 refusals and 5 erasures a second. Its profile on a busy machine is flat: a third is its
compiler, and most of the rest is Ratis and gRPC. Cenotaph also needs about 10 s to reach its rate, so the waits above include that backlog.

Without those fixed costs, a write takes about 5 µs over the three copies. Kafka takes 2.4 in all, and has no fence or index.
Twice its rate on 8 cores would allow 1.3 µs, and the engines alone take 1.8.

## What would come next

1. Let the append log share the write log's segments when there are three copies. That halves the bytes, and removes the engine's encoding and `pwrite`.
2. Have one node index a sealed segment, and send the index to the others.
3. Measure over minutes, so that the compilers have finished.
