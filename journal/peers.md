# Against Valkey and PostgreSQL

## The problem

Twice the best peer on its own work, with 8 cores for every server, and at most 3% lost to the fence. `measurements/peers.md` has the results.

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

That gave 1.8 times Valkey for a connection each and 1.6 for batches, with stalls of 0.2 to 1.1 s in seven of twelve fast runs.

## One shard, several network threads

More shards had been the way to get network threads, but each shard brings its own barriers, audit commits and compiler, and a socket for
every caller. Single runs with the second row profiled:

| Shards, and network threads in each | Callers | Writes/s | CPU-s a million |
|---|--:|--:|--:|
| 4, 1 | 1,500 | 106,000 | 63 |
| The same | 1,500 | 121,000 | 54 |
| 1, 5 | 1,500 | 151,000 | 39 |
| 1, 5 | 3,000 | 189,000 | 37 |

A store now shares the cores only with other stores when its network threads are counted, so a lone one on 8 cores gets four. Over half
of those threads' time is the kernel's `send`.

## The stalls

A sampler logged each thread's CPU, what the log and engine threads were waiting for, the disk's counters and RocksDB's warnings, twice a
second. The disk was the guess. In these runs it was innocent: 0.2 to 0.6 ms a request at 700 to 1,400 MB/s, and 1.4 at worst.

| Cause | Evidence | Done |
|---|---|---|
| RocksDB stops writes when every memtable waits for a flush | Its warning, as the engine's CPU fell from 2 cores to 0.6 and writes were turned away | Three memtables of 240 MiB, after a try with two of 256. It still stopped 2 to 5 times in a round, but at most 64 writes were turned away, against 159,000. |
| Flushes run in the idle scheduling class | On full cores they get time only once the engine has stopped, which is the likely reason for the stops that remain | Left. The cores were 90 to 95% busy, so there is little rate to gain, and the class is there for the whole cluster's p99. |
| A backlog lengthens collections | Pauses of up to 147 ms in a run with 1,024 callers that turned writes away, and mostly under 20 with 512 | 768 callers |
| A refusal waits up to 200 ms to be audited | The batches' p99 is 205 ms even at 109,000 writes/s, and about 60 with no gate | Left. It saves Raft commits. |

The earlier stalls with idle cores did not recur in any of these runs, so their cause is not proven. They were on another machine, when
compaction ran unpaced beside the flushes, and such disks do fall to 20 ms a request (`write-tail.md`).

## The fence's cost

Three runs of each could not tell 3% from 50%. Valkey's own rate moved between 65,000 and 123,000 within twenty minutes. So both clusters now stay up
and take turns of a second, and the ratio is taken within each pair. That resolves about 3% in eight pairs of the batch case.

The fence costs 14% of the rate and 27% more CPU for batches, and 11% and 23% for single writes. In a profile of batches at 1.3M/s, the
gates took 1.0 core of 7, three fifths of it looking up subjects, and the authority 0.7 without its compiler. **3% is out of this design's
reach on 8 cores:** it is a quarter of a core, which the authority's answers to barriers alone use.

## Not solved

Batches are 1.3 to 1.7 times Valkey. Both are limited by CPU: about 4 µs a write here, spread over the engine (the largest), gate, network, log,
flush and authority, against 5.6. Even with no gate it would be under twice Valkey's best round.
