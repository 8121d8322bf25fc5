# The clients' beat, and one barrier for each

## The problem

At 200,000 writes/s the write p99 was 15 ms against a goal of 10, and 8 of those were the fixed beat on which clients send to a
crowded node. The same goal caps the servers at 50 CPU-s for a million writes, and they used 51 to 65, depending on the host.
A shorter beat means more messages, so the two pull against each other.

A profile at 500,000/s was flat. The largest item was waking threads and going to sleep again, 2.1 of 13.3 cores.

## Options

A throw-away build read its settings from a file, so that one run of `main.json` at 200,000/s could try each for 4 s. The machine
was a 32-vCPU EPYC virtual machine with builds on a few cores. The first and last rows of a group show the drift. Cores leave out
the compiler and compaction.

| Run | Beat, ms | Barrier gap, ms | Also | Servers' cores | p50 | p99 |
|---|--:|--:|---|--:|--:|--:|
| 1 | 8 | 2 | | 9.8 | 7.7 | 13.1 |
| 1 | 4 | 2 | | 11.3 | 5.5 | 10.9 |
| 1 | 4 | 1 | | 12.1 | 5.1 | 10.1 |
| 1 | 8 | 2 | Each node's busy threads pinned to two cores, the generator apart | 7.6 | 7.8 | 14.4 |
| 1 | 4 | 1 | The same | 9.6 | 5.1 | 11.4 |
| 1 | 8 | 2 | | 8.4 | 7.6 | 12.8 |
| 2 | 8 | 2 | | 10.1 | 7.9 | 14.6 |
| 2 | 8 | 2 | Nodes in eight lanes; a round waits 0.5 ms for the rest of a burst | 9.5 | 7.3 | 13.0 |
| 2 | 4 | 1 | | 12.1 | 5.2 | 11.2 |
| 2 | 4 | 1 | Four lanes; 0.4 ms | 11.2 | 4.8 | 9.8 |
| 2 | 5 | 1 | Eight lanes; 0.4 ms | 10.6 | 5.1 | 9.3 |
| 2 | 8 | 2 | | 9.5 | 7.8 | 13.3 |

At 600,000/s, three times each, lanes and the wait took the median from 14.1-15.9 ms to 13.3-14.3. Pinning saved about a tenth of
the CPU once the drift is allowed for, and added a millisecond to the tail, so it stays out.

## What was built

- **The beat halves while a node answers in under 4.4 ms**, and returns above 5.6. Spare CPU then buys latency, and a busy
  cluster keeps the cheap beat. Halving keeps every slow beat on a quick one, so clients that disagree still arrive together.
- **Each node has a lane**, an offset of the beat. Before, a client thread sent to all nodes in one go, which smeared each node's
  burst over two or three barriers.
- **The beat follows the time of day.** It had followed the JVM's own clock, which lined up the bench's 64 clients and no real ones.
- **A round waits 0.4 ms for the rest of a burst, and reads wait up to 5 ms for the writes' round.** A read that had just taken a
  round made the burst behind it wait out the gap.
- **After a lull, the next round may follow in 1 ms.** A gap of 1 ms at all times would double the authority's worst load.

Three runs each, alternately, on an otherwise idle machine, 45 s, before the last item:

| Writes/s | | p50, ms | Worst store's p99 | Read p99 | Server CPU-s a million |
|--:|---|---|---|---|---|
| 200,000 | Before | 32, 8.5, 8.8 | 295, 15.0, 15.8 | 250, 6.7, 7.4 | 64, 55, 57 |
| 200,000 | After | 5.5, 5.5, 5.6 | 11.6, 11.6, 12.1 | 8.0, 7.7, 8.0 | 62, 62, 63 |
| 500,000 | Before | 28, 22, 25 | 322, 704, 646 | 353, 352, 493 | 33, 26, 30 |
| 500,000 | After | 9.5, 9.8, 10.6 | 21, 23, 28 | 14, 16, 20 | 31, 31, 33 |

The host was short of CPU during the first pair of "before" runs. In the other two at 500,000/s the disk took 1.6 ms a request,
against 0.2 to 0.3 in the "after" runs. Whether that was chance, or fewer syncs keeping the disk under some limit, is not known,
so those rows do not show a thirtyfold gain.

The lanes have since gone, and the limits are lower: see [the floor of a warm second](warm-floor.md).

At 200,000/s this trades 12% more CPU for 3 ms at the median and 3.5 in the tail. It meets neither goal. Latency was chosen,
because the CPU is spent only while there is some to spare. A linger of 4 ms or 16 moves a client either way.

## A stall that looked like the large subject's

Other writes' p99 jumped to 80-95 ms for half a second whenever the 2M-row subject was erased, and no node showed a slow sync,
barrier or collection. A watchdog on every network thread caught one of the client's inside protobuf's class initialisers for 106 ms.
The large subject is the first erasure slow enough to be seen as partial. That status has a map, and a map needs the descriptors.
The client now loads them when it is made.

## Wrong guesses

- That the disk has a fixed ceiling near 450 MB/s. On another day it took 900 MB/s for 36 s with syncs at 0.5 ms. Its slow spells
  come from the host, and `slow-disks.md` says why they hurt so much.
- That the sweep's CPU was all of the large subject's effect on other writes.

## Not built

Reusing log segments would spare a busy log's syncs their metadata writes. It leaves erased bytes beyond the end of a live file,
and old frames that recovery must tell from new ones, so it needs a new format and a change to the purge.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A node with 24 or more write streams has its clients send together, on a *beat* of 8 ms, or of 4 ms while it answers within about that long (`FlushSchedule`).
The beat follows the time of day and is the same for all nodes, so the members sync many shards' marks at once.
The gate waits 1 ms after a beat's first batch, so that the others join its round (`BarrierPacer`). A read that arrives between beats waits for the next round.

A barrier, a mark or a frame that has waited two or three times as long as usual, and at least 2 ms, also goes to the other members or followers.
