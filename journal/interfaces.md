# Reads, exports and the command line: what was slow

Only writes through the Java client had been timed. `bench/interfaces` times the rest on 3.35M rows; the method and
today's figures are in [measurements/interfaces.md](measurements/interfaces.md). Everything here ran on 8 cores of a **shared**
machine, at load averages of 38 to 112. Between two whole runs, code that had not changed sped up by as much as three
times. So each change below was compared with the old code on one loaded cluster, within two minutes.

## Changed

| Case | What showed it | Change | Before | After |
|---|---|---|---|---|
| Search for a word in every row | A tenth of a rare word's rate. 64% of the node's profile was in our collector. | Judge only a hit that could be among the best | 911/s, p50 4.1 ms | 2,851/s, p50 2.5 ms |
| Export of 500,000 rows | Four fifths of the handler's profile was writing lines | One JSON generator for the response | 3.4 CPU-s on the authority; 4.2 to 5.6 s | 2.2 CPU-s; 4.1 to 4.7 s |
| A command's start (`status`, median of 5) | 72 of our classes loaded for one look-up | Give picocli only the command that was named | 0.74 s | 0.60 s |
| `audit --json`, 100,000 events (median of 3) | Three times as long as the same pages over HTTP | Skip the text form, and compile its pattern once | 4.5 s | 3.0 s |

**Search.** Hidden rows are dropped before ranking, so the collector read each hit's id, asked the fence, and took the
index's lock to see whether it was overwritten. Lucene skips low scores only by whole blocks. Its top-hits collector
already tells the scorer the lowest score that it still wants, so ours listens to that. A hidden row never reaches the
collector and cannot raise that score. A seeded test compares the best few with the start of the whole ranking.

**The export was a wrong guess.** The formatting looked like the whole cost, and removing it saved a third of the
authority's CPU and no wall time that these runs can show. An export is 500 pages, one after another, each a barrier, a
listing and a write, on nine stores whose listing code was barely compiled. Timed by store before the change, a page took
7 to 19 ms, the blob stores' the longest.

## Left as it is

- **Fetching an export's next page early** would overlap the store's work with the authority's. But a page read before an
  erasure could then start to leave after the erasure was acknowledged. Reading stores side by side has the same flaw.
  Four seconds for half a million rows did not justify it.
- **A get on an append log** takes 13 ms for a subject of 80,001 rows, against 1.4 ms in the key-value engine. This is the
  worst gap left, and it grows with the subject. It needs an index by key, which is a change of stored format.
- **Blobs take twice as long through the Java client as over HTTP.** They were not profiled. The Java cases run first, on
  a colder node, and repeated downloads fell from 450 to 160 ms, against 80 over HTTP.
- **Start-up** is 17 to 20 s for 17 JVMs on 8 cores, and no longer with 3.35M rows than with none.
  [A class-data archive](node-start-up.md) remains the known gain; it was not tried on the command.
- **HTTP's rates** include the JDK's client, on the servers' cores. Their shares were not separated.

## Many writes in one HTTP call

A write over HTTP cost a node 140 µs. In a profile on a busy machine the store's own handler was under a tenth of the samples, and the rest was spread thinly
over Jetty, Javalin and their threads. So the cure is fewer calls, and `POST /v1/writes` takes up to 10,000 writes. It is JSON, which every language has.
A partial result is 207 and not 200, so that a caller who checks for 200 does not miss a failure.

One run of `testing/bench/http-writes`, with `wrk` and the cluster on 8 cores of a quiet EPYC machine, and values of 168 bytes:

| Writes a call | Writes/s | The node's CPU for each, engine included |
|--:|--:|--:|
| 1 | 34,400 | 85 µs |
| 500 | 510,000 | 5.7 µs |

The goals were 40 and 5. The first would need a path around the servlet layer, which was not built.

### From Python and TypeScript

The libraries put only one write of a subject in a call, because a write that is tried again must not land after a later one. So one person's rows went no faster than single puts.
A subject's writes now share a call. The only passing cause that could fail one and spare a later one was a full table of idempotency keys, and that now holds for the rest of the batch.
If an older node does it all the same, the library gives the overtaken write its error and does not send it again.

Each figure is one run, with values of 168 bytes and three copies in memory, on 8 cores of a busy machine. The machine was slower in the second run, so the caller's CPU is the better guide.

| Writes a second, and the caller's µs of CPU for each | Python before | After | TypeScript before | After |
|---|--:|--:|--:|--:|
| `put`, one caller | 518, 424 | 164, 669 | 606, 518 | 315, 729 |
| `put_many`, 50,000 subjects | 12,600, 88 | 23,500, 31 | 123,000, 11 | 53,700, 11 |
| `put_many`, 2,000 rows of one subject | 508, 758 | **23,200**, 14 | 647, 568 | **31,600**, 13 |
| `put_many`, 20,000 rows with a skew of 1 | 6,100, 96 | 21,600, 33 | 8,700, 42 | 67,400, 11 |

`put` did not change. A lone caller's median was 1.4 ms in the first run, so it waits for no beat. Python also stopped drawing a random number for each key, and looking for an outage when there is none.

The next limit is the node's. Every such write has an idempotency key, and a shard keeps two minutes of them in room for 0.5 to 2 million. By arithmetic that is 4,000 to 16,000 writes a second for each shard.

## Fourteen stores on two cores

One run of `small.json` without its faults, at 1,500 writes/s on 2 cores, had a p50 of 398 ms and a p99 of 1,378. The goal is a p50 of 25.
Both cores were full, and a store's loop waited 6.7 ms for a core at each turn. No thread stood out. The stores' and replicas' loops took 0.35 cores,
the compilers 0.31, and the authority's other threads at least 0.4. Nothing was changed for this case.
