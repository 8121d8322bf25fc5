# Overload, from the client's side

The limit that is chosen here was later [replaced](peak-takeovers.md), because it turned a slow takeover into a long stall.

## The problem

A fifth over capacity gave waits of 10 s. Each client may have 65,536 writes in flight to each shard, so 128 clients can queue minutes of work.
Most of it lies in sockets and in the clients, where a node that is short of CPU cannot see it or shed it.

Resends fed the overload too. If a node shed a write that might already be stored, the client opened a new stream, and sent 8,192 writes again at the first success.

## Options

These were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| A smaller fixed limit | A takeover of 2 s needs the room, and so does a bulk load. |
| Fail each write that has waited 100 ms | Writes must ride out a takeover and a restart of the authority. |
| Slow down only when the node says `OVERLOADED` | The node does not see what it has not read. |
| A window that follows the last 100 ms of answers | If the answers take over 100 ms for any other reason, it shrinks to nothing. |
| **Limit only once waits have grown for a second while answers kept coming** (`Congestion`) | The limit starts at 100 ms of the shard's rate and never falls. It ends a second after the last write met it. |

So the first second of a burst is queued and not turned away. That is the price of never mistaking a stall for overload.

Each batch also says how long its caller will wait, and a resend says what is left of that. After a node has shed a resend, the client may have 16 unanswered,
and each accepted write earns one more.

Values over 1 MiB got an allowance of their own. Two values of 16 MiB had filled a shard's, and its small writes were then turned away.

## Result

`CongestionTest` models a shard as a queue. At three times its capacity the shard never idles, waits settle at 100 ms, and the backlog is gone within 200 ms of the burst's end.
At 80% of capacity, a stall of 3 s and the 12 s of catching up turn nothing away.

The next figures are from a quiet 32-vCPU EPYC machine, with one copy. Each is one run, of two builds that differ in the limit, the allowance and shared reads.

`overload.json` ran on 16 cores for 20 s, with a burst from 40,000 to 640,000 writes/s for 8 s. The generator retries what is turned away, and its waits include that.

| | No limit | With the limit |
|---|--:|--:|
| Writes/s during the burst | 500,000 | 630,000 |
| Writes that failed in the end | 61,675 | 0 |
| p50; p99; longest wait, ms | 370; 5,743; 6,947 | 82; 295; 556 |
| Erasures' p99, ms | 4,711 | 636 |
| Five seconds in a row within 25 ms, in the 11 s after the burst | No | No |

The throughput rose, which was not expected. Probably the backlog itself had cost the nodes CPU: their collectors took 0.38 cores without the limit.
It also means that this burst was barely over capacity. A burst of several times capacity has only been run in the model.

For uploads, 8 clients sent 20,000 writes/s for 12 s with a skew of 1.5. Sixty a second were blobs of 1 KiB to 16 MiB.

| | One allowance | Two |
|---|--:|--:|
| p99 of all writes, ms | 15.8 | 15.0 |
| p99 of the blob store, ms | 117 | 74 |

An earlier run of another such workload had shown a p99 of 1,009 ms, which this one does not reproduce in either build. A hot subject's uploads still go
one at a time, because the client promises their order.
