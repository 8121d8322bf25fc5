# Against Valkey and PostgreSQL

## The problem

Twice the best peer on its own work, with 8 cores for every server, and at most 3% lost to the fence. `docs/peers.md` has the results.

## Choosing the cases

Single runs of 5 or 6 s on 8 cores of a machine whose other cores were busy, the second to fourth with a profiler on:

| Shards | Case | Writes/s | Server cores | What limited it |
|---|---|--:|--:|---|
| 4 | `1:8192:1` | 634,000 | 4.9 | too few callers |
| 4 | `1:800:800` | 132,000 | 5.2 | network threads, 0.68 of a core each |
| 4 | `100:256:1` | 707,000 | 4.7 | too few callers |
| 4 | `1:2000:2000` | 140,000 | 5.8 | network threads, 0.86 each |
| 2 | `100:256:1` | 622,000 | 4.1 | too few callers |
| 2 | `1:800:800` | 66,000 | 3.6 | network threads, 0.87 each |
| 2 | `1:16384:1` | 667,000 | 4.3 | |

- **A connection for each caller** costs about 20 µs a write on the node's one network thread, nearly half of it in the kernel's
  send. Six shards were chosen to have six such threads. That was a poor guess: it gave 144,000/s, hardly more than four did, at
  51 CPU-s a million against 41. Four shards with two network threads each is the next thing to try.
- **Batches** needed four times Valkey's callers. One write in 500 is refused, so nearly a fifth of the batches wait for the audit
  group as well as the log, which is the likely source of their long p99.
- Of a shard's Java threads in the batch case, the engine took 27%, the network 20%, the gate 20% and the log 16%. Nearly half of the gate's
  share is the look-up in the fence index, mostly a cache miss. Looking up a batch's subjects together would overlap those.

## Not solved

The gaps were profiled and not closed. The largest is the stalls: of twelve runs of the two fast cases, seven lost a quarter or more
of the best rate with cores idle, four of them with no gate. At 1.5M writes/s the log's zeros, the log and the table files
come to about 1 GB/s by arithmetic, so the disk is the first suspect. Writing a segment without zeroing it first, once frames are large,
would take a third off that.
