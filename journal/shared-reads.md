# Reads that share a call

## The problem

One key-value node on 8 cores answered 512 blocking callers 24,500 gets a second, and Valkey answers 350,000. Each get was a call of its own, with five interceptors,
a place at the gate, a dozen futures, a reading thread's wake-up and a message each way. The look-up itself takes a few microseconds.

## Options

| Option | Verdict |
|---|---|
| Group the reads of one round on the node | It saves the gate and the wake-up, but leaves the call and the messages on both sides. Not built. |
| Read on the node's loop | A read may wait for the disk, and that loop carries every write. |
| A stream of reads, as for writes | It needs its own flow control, memory accounts and resending after a takeover. Not built. |
| **One ordinary call with many reads** (`Rows.ReadMany`) | Built. To the node it is one read, so the barrier, the follower's answer, the wait for earlier writes and the memory limits are the code that was there. |

The client keeps its API. A read leaves at once while fewer than four calls are under way, so a lone read costs what it did. Later ones wait for a call to end, for
128 of them, or for 1 ms, so that slow reads hold up nobody for long.

The node leaves a read unanswered if it is large, fails, belongs to another shard or meets the end of the call's work budget. The client then makes it alone.
That keeps one copy of each error and of streaming. The price is a second round trip for those reads, with a deadline of its own.

At first a shared reply that found no memory waited for it, as a large page does. That put small gets behind large pages for up to 8 s, and then
their lone calls could wait again. Now such a reply is empty, and each read goes alone at once.

## Result

`testing/bench/interfaces --ledger-only` loads a million rows of 200 bytes, and checks each answer. Its pipelined case has 32 threads with 128 gets each on one client.

The client, the node and the authority shared 8 cores of a quiet EPYC machine. Each figure is one run, of two builds that differ in whether reads share calls.

| | Each get alone | Shared |
|---|---|---|
| Pipelined: gets/s; p50 and p99 of 128 gets, ms | 275,000; 14.3, 25.7 | 671,000; 6.0, 11.2 |
| 32 callers that each wait for their get: gets/s | 15,000 | 14,400 |
| One caller: p50, ms | 0.42 | 0.47 |

So sharing gains a factor of 2.4, and the 24,500 is no fair baseline for the first row. Callers that wait are limited by the barrier, whose rounds are 2 ms apart once
several share them. 32 callers can then make 16,000 gets a second at most. The case of 512 such callers was not run again.

In a profile on a busy machine, two thirds of the node's samples were inside RocksDB's get, and over half of those in the memtable's skip list.

## A wrong guess

The 5,000 lists a second of `main.json` cost 1.1 cores on the reading threads, and the design expected to save that by answering them together.
A profile says otherwise. On an append log's replica 41 of 56 samples were in the engine, 28 of them in one `pread` for each row. On a key-value node it was 30 of 48.
Those reads also come from 64 clients, about two to a round, so there is little to share. They are left as they were. What would help is a cache of the append log's records.

Takes and acknowledgements of jobs are also unchanged here. A worker already makes one take in 15 ms and one acknowledgement in 25 ms for all its jobs.
