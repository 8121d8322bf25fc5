# Capacity: messages, compilers and the scheduler

## The problem

The design budget was about 26 cores at 500,000 writes/s, nearly all of it for each write. The first run collapsed below
100,000/s. With the search engine mended (`search-index.md`), write p99 was still 70 to 400 ms at 200,000/s.

All runs are a shortened `main.json` (15 or 20 s, no large subject) on a 32-vCPU AMD EPYC virtual machine, 22 nodes and
the generator together. Each figure is one run. "Shared" means that builds took 5 to 10 cores meanwhile.

## What the profile showed

CPU by thread at 200,000/s, shared, with search cut to 2% of the mix: servers' network threads 5.8 cores, optimising
compilers 4.0, gates 1.6, the authority's network threads 1.9, engines 2.1, reads 1.2, write logs 0.8. No method had
over 10%.

The telling measurement was the rate itself. On an idle machine the servers used 15.5 cores at 100,000 writes/s and 18.2
at 300,000. **A write costs about 14 µs; the rest is fixed**: barriers, 5,000 reads a second, and the messages of 64
clients that send whenever they are answered.

The feasibility study priced a barrier at 0.13 ms of the store's CPU and a message at 28 µs. Here a barrier round cost
several times that. The likely reason is that 22 JVMs take turns on the cores, so each wake-up starts with cold caches;
the machine has no hardware counters to confirm it.

## What was tried

| Step | Machine | CPU-s a million | p50 / p99 ms at 200,000/s | Kept |
|---|---|---|---|---|
| Start (search 2%) | shared | 107 | 56 / 396 | |
| Barrier to a majority with a hedge, on the gate's own network thread; spaced refusals, takes and acks; one network thread; huge pages | shared | 94 | 15 / 175 | Yes |
| The same, first-tier compiler only | shared | 88 | 21 / 70 | No |
| The same, optimising compiler with little inlining (1.4 cores, down from 4.8) | shared | 79 | 15 / 73 | Yes |
| Full mix from here. G1 with a fixed young generation | idle | 85 | 24 / 113 | Yes |
| Shenandoah in its place | idle | 93 | 21 / 79 | No: 9% more CPU, and worse at 100,000 (77 against 67) and 300,000 (133 against 84) |
| Clients send to a crowded node on an 8 ms beat; barriers 4 ms apart | shared | 85 | 30 / 144 | Yes, though alone it gained nothing |
| **One scheduling group, idle class for compilers and compaction, heaps touched first** | shared | 89 | 15 / 40 | Yes |
| The same | idle | 84 | 13 / 39 | |
| A 6 ms beat; barriers 2 ms apart | idle | 87 | 9 / 32 | Yes: also 13 against 16 at 50,000/s |
| At 220,000/s: a young generation three times the size | idle | 83 | 11 / 41 | No: within the noise |
| At 220,000/s: engines, readers and replica feeds in the idle class too | idle | 84 | 11 / 44 | No: complete p99 rose to 2.7 s and read p99 to 1.2 s |

## The tail was the scheduler

With a quarter of the machine idle, the generator still sent 13 to 30 ms late at p99, under a collector with no pauses
too. `/proc/PID/task/*/schedstat` showed its threads waiting 0.6 to 1.8 ms for a core at every wake-up, and the nodes' 0.2
to 0.4 ms, on a path with about ten wake-ups. Each node ran in a session of its own, and Linux shares cores by session
first, so the generator's many threads had one node's share between them. The bench now keeps its nodes in its own session.
That change went in together with the idle class and the touched heaps, so their shares of the gain are not known. Nodes
started by `up` are still in separate sessions.

## Erasures in bulk

See `bulk-erasure.md`.

## Wrong guesses

- That fewer barriers and messages would cut CPU by half. It fell by about a fifth, most of that from the compiler.
- That collector pauses were the tail. Removing them changed little.
- That the idle class is harmless for anything a write does not wait for. The search indexer starved in it at
  350,000/s while five cores stood idle, and erasures waited 10 s behind it. It was taken out.

## What came next

`frames.md` took calls off HTTP/2, and `write-tail.md` follows the tail from there.
