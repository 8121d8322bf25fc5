# Frames: the gRPC services without HTTP/2

## The problem

At 200,000 writes/s the threads that only carry messages took 13 of the 27 busy cores: the stores' and the authority's
network threads 5.8, the gates 3.1, a reply thread 0.45, and the generator's 3.8. A replica that served 300 reads a second
spent about 450 µs of its network thread on each. The profile had no hot method. Samples fell on ordinary field loads all
through HTTP/2's decoder, its flow controller and gRPC's listeners.

A two-thread ping-pong explained that. On the 32-vCPU EPYC virtual machine a cache line takes about 55 ns to reach a few
of the other cores and 235 ns to reach the rest. A thread that wakes a few thousand times a second, on whichever core is
free, starts cold each time, so a message costs what the length of its path costs. Pinning each node to one or two cores
in mid-run cut the servers from 17.5 cores to 14.3, and releasing them undid it.

## Options

| Option | Why or why not |
|---|---|
| Pin nodes to cores | 18% less CPU, but a fixed split needs each node's load in advance, and the guest cannot see which cores share a cache. Not shipped. |
| Reads on a gRPC stream | Saves a call's set-up and nothing for writes or barriers, and needs a second copy of each read's handler. |
| A protocol of its own for writes and barriers | The shortest path, and every handler, check and error written twice. |
| **gRPC's `ClientCall` and `ServerCall` over length-prefixed frames** | Handlers, interceptors, tokens and tests stay as they are. About 800 lines. |
| The same on the gRPC port, told apart by the first bytes | No new port, but it needs gRPC's internal negotiator or moving a live socket between pipelines. |
| The authority's position in shared memory | Free on one machine, and no use on two. |

Flow control is by connection, not by call. That is why blocking calls, which read at their caller's pace, stay on gRPC.

## Result

`main.json` cut to 20 s, 200,000 writes/s, one run each, with builds on 8 of the cores:

| | gRPC | Frames |
|---|--:|--:|
| Servers' network, gate and reply threads, cores | 9.4 | 7.9 |
| Generator's network and timer threads, cores | 3.9 | 3.3 |
| A replica's network thread, samples in 8 s | 1,256 | 869 |
| Server CPU-s for a million writes | 100 | 88 |
| Write p50 / p99, ms | 14.5 / 51 | 10.7 / 27 |

The reply thread went in the same step: replies now leave from the connection's own thread.

## The wrong guess

The estimate was six cores saved, and it was two. The kernel had been 44% of a network thread and is now 58%: about 13 µs
for a send on loopback and 20 µs for a wake-up, whatever the bytes mean. From there only fewer messages and fewer wake-ups
help (`capacity.md`).
