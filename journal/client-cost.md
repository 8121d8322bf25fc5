# What a write costs the client

## The problem

With `main.json` at 200,000 writes/s the load generator took 4.1 of the machine's 32 cores, and a prototype's took 1.6. The generator is
64 ordinary clients, so most of that is what apps pay too. On a full machine every core that it takes lengthens the servers' queue.

All figures here are CPU counts from a busy 32-vCPU machine (load average 72 to 79), with one copy and one run for each version.
They say nothing about latency. A sample is 2 ms of CPU in a profile of 5 s, so 2,500 samples would be a core. The profiler lost
about three samples in four, so compare samples only with each other.

| Generator's threads | Before: cores; wake-ups a second | After |
|---|---|---|
| Network | 2.38; 14,400 | 1.91; 6,600 |
| Making the writes | 0.72; 5,500 | 0.74; 5,000 |
| Common pool, for jobs | 0.65; 26,400 | 0.11; 1,400 |
| All | 4.04 | 3.06 |
| CPU-s a million, over the measured time | 15.3 | 12.8 |

The network threads' wake-ups also fall when the machine is busier, so not all of that row is a gain.

## Each change

| Change | Samples before, of 2,333 | After, of 1,919 |
|---|---|---|
| Jobs' writes complete in groups (`GroupedTasks`) | 100 in waking threads, 89 in going to sleep | 16 and 50 |
| The caller's thread packs a write as it queues it (`PackedBatch`) | 176 in flushing, 75 in queueing | 46 and 85 |
| Streams of one thread share a timer (`Beat`) | 33 in setting timers | Under 25 |
| The generator asks a 128 KiB filter before its 40 MB table of generations | 61 | About 10 |
| It keeps its vocabulary in one array | 68 | Not seen, but the compiler had inlined it elsewhere |

Encoding had never been expensive in itself. The network thread was reading strings and values that another core had just made.

A stage that follows a job's write may block, and released programs rely on that. One task for a whole reply would stall the other jobs, or deadlock
if the stage waited for a write of the same reply. So one thread drains the queue, and every 5 ms whatever still waits gets a task of its own.

## What is left

`send` and `recv` are a fifth of the samples, and Netty's path around them about as much again. They follow the number of messages, which is
the clients times the shards times the beats in a second. Recording the history and the latencies is a tenth. The prototype did neither that nor reads and jobs.

The client's own share of the median wait follows from its rules, and was not measured apart. A write waits half a beat, which is 4 ms, or 2 ms while the node
answers within 4.4 ms (`beat.md`). The generator's sleep adds 0.25 ms. So a median of 5 ms needs the quick beat, and a node that answers in 2.7 ms.
