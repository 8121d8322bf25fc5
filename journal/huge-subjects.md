# Pacing the sweep of a huge subject

## The problem

A subject of 2M rows should be gone in 1.7 s, while other writes' p99 at most doubles. At 500,000 writes/s it went in 0.8 s, and
the p99 meanwhile was 85 ms against 23. Six key-value nodes, the search node and the queues all sweep it at the same moment, on a
machine that has few cores to spare. The bench now reports `whale_write_p99_ms`, so that this shows.

## Options

- **A cheaper sweep.** A key-value sweep reads every key, since the certificate counts the rows, at 0.4 to 0.6 µs each. Leaving the keys
  in native memory might save a third. Not built.
- **Longer rests for every sweep.** Not built, because erasures in bulk would slow too.
- **Longer rests after a chunk that leaves more to do.** Chosen. The rest equals the work at a write latency of 4 ms, not 20, and is
  at most twice the work. A node with no writes does not rest.

One run each, of a shortened `main.json` on a 32-vCPU virtual machine. The runs differ in more than the rests.

| Rests | Writes/s | Complete | Write p99 meanwhile | Over the run | Slowest small erasure meanwhile |
|---|--:|--:|--:|--:|--:|
| Before, other work on the machine | 350,000 | 1.45 s | 58 ms | 43 ms | 111 ms |
| Before | 500,000 | 0.8 s | 85 ms | 23 ms | |
| **After**, other work on the machine, purges later in the run | 450,000 | 1.30 s | 38 ms | 26 ms | 111 ms |

A machine that is short of CPU can now take over 1.7 s: the first row probably would have.
