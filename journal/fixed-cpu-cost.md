# Where the fixed CPU cost goes

## The problem

With three copies, the first 200,000 writes a second take 16 to 20 cores, and each further 200,000 take five. The goal was 50 CPU-s a million writes, which is ten cores. **It is missed**, at 85 to 100.

## Method

async-profiler sampled every node of a smaller cluster: three members, and one ledger shard, warehouse shard, queue and workers' store with three copies each, and two replicas.
Each node had about its share of `main.json`: 60,000 writes, 2,000 reads and 5 erasures a second in all. The folders were in memory. It is one run of 25 s, from 40 s into the traffic,
on 8 cores of a busy Xeon machine. So the shares mean something, and times do not.

| Threads | Thousandths of a core | Wake-ups a second | µs each |
|---|--:|--:|--:|
| Compilers | 1,775 | | |
| The four primaries' loops | 782 | 3,540 | 220 |
| The authority, for erasures and refusals | 720 | 5,100 | 140 |
| Engines | 628 | 1,070 | 590 |
| Readers | 379 | 1,800 | 210 |
| Logs | 319 | 1,580 | 200 |
| The authority, for barriers | 317 | 2,900 | 110 |
| The eight followers' loops | 301 | 1,540 | 195 |
| The two replicas' loops | 211 | 2,010 | 105 |
| Flushes, checkpoints and backups | 236 | | |
| Collectors | 31 | | |

Apart from the compilers, 62% is in Java and the JVM, 9% in RocksDB and 29% in the kernel. Switching to a thread and waking one are 12%, and sending 6%.
**No method has 2%.** The largest are the stub of interface calls and the fence filter's cache misses, at 1.9 and 1.8.

## The roofline

A further million writes cost about 24 CPU-s, so the rows themselves need 4.8 cores at 200,000 a second. The rest follows the number of wake-ups, and not what they carry.
A thread that has almost nothing to do still runs for over 100 µs, since its caches are cold.

| At 200,000 writes/s | Cores |
|---|--:|
| The rows | 4.8 |
| 40,000 batches from clients, at the 10 µs that we allow for their two system calls | 0.4 |
| 1,500 rounds of 12 primaries, each with 9 wake-ups across the members and copies, at 100 µs | 1.4 |
| 5,000 reads, at 200 µs in the engine and 3 wake-ups | 2.5 |
| The least for this design, by arithmetic | 9.1 |

So ten cores would leave nothing for erasures or compiling, and the bench measures while the compilers still take 3.3. The goal needs fewer processes or fewer rounds, and not quicker code.

## What each further cut would give

These are estimates from the profile, for the whole of `main.json`. None was built.

| Change | Cores | Its price |
|---|--:|---|
| A replica's reads wait for a beat of 8 ms | 0.6 | 3 ms more for a read, and a quarter of the rate for callers that wait for each answer. A node cannot tell those from the others. |
| The authority spaces its commands 20 ms apart | 0.3 | 10 ms more for each refusal and completion |
| One reader takes all of a round's reads | 0.15 | A read that waits for the disk holds up the rest, unless a timer watches it, which is another wake-up |
| The append log maps its files, in place of a `pread` for each row | 0.15 | Every page that is read counts as the process's memory |
| A follower skips the fence filter when it knows no newer fence than the frame | 0.15 | A frame would have to name its oldest fence too |
| A queue sorts each batch of its index | 0.1 | |

## Compilers

They took 40 to 50% of all CPU until about 50 s into the traffic. The optimising compiler spends about 4 ms on a method, 55% of that in generating code, so no optimisation is worth switching off.
What counts is how many methods it takes. Three queues with their workers' stores had equal traffic in one run, and each had another threshold. These are thousandths of a core for six nodes, from 20 to 80 s, on a busy machine:

| Calls before a method is optimised | Compilers | The rest | In all |
|--:|--:|--:|--:|
| 750 | 465 | 549 | 1,014 |
| 2,500 | 337 | 563 | 900 |
| 15,000 | 195 | 596 | 791 |

The threshold stays at 750. A higher one saves only the first minutes' compiling, and slows the threads that writes wait for. Its one run of the whole cluster was spoilt by the host.
The compilers are [kept out of the way](idle-threads.md) instead.

## Wrong guesses

- That reads had one large cost to remove. Of a key-value read, the seek is 28% and staged rows 15%. Of an append log's, the `pread` calls are a third.
- That optimised code is thrown away when erasures begin. The 17 nodes lost about 80 methods in those two seconds. They loaded 1,280 classes, most of them lambdas.
