# Reads that share a call

## The problem

One key-value node on 8 cores answered 24,500 gets a second, and Valkey answers 350,000. Each get was a call of its own, with five interceptors,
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

## Result

`testing/bench/interfaces --ledger-only` loads a million rows of 200 bytes, and checks each answer. Its pipelined case has 32 threads with 128 gets each on one client.

On a machine with a load average over 100, one run gave 113,000 gets/s. The node's reading and network threads took 1.1 cores during its warm-up.
Two thirds of their samples were inside RocksDB's get, and over half of those in the memtable's skip list.

## The wrong guess

The 5,000 lists a second of `main.json` cost 1.1 cores on the reading threads, and the design expected to save that by answering them together.
A profile says otherwise. On an append log's replica 41 of 56 samples were in the engine, 28 of them in one `pread` for each row. On a key-value node it was 30 of 48.
Those reads also come from 64 clients, about two to a round, so there is little to share. They are left as they were. What would help is a cache of the append log's records.

Takes and acknowledgements of jobs are also unchanged here. A worker already makes one take in 15 ms and one acknowledgement in 25 ms for all its jobs.
