# Short waits under overload

## The problem

An overloaded shard made the writes that it let in wait for 1 to 5 s. The client allowed a second of the shard's pace, or the node's window of 64 MiB, which is about 190,000 small writes.
The goal is that the shard keeps 90% of its capacity and answers within 250 ms. By Little's law those conflict only if a commit itself takes longer than that.
[An earlier limit](peak-takeovers.md#a-limit-must-not-be-worked-out-from-the-rate-that-it-limits) of 100 ms of the pace had lost a third of the throughput in just that case.

## Who sets the limit

These were weighed on paper.

| Option | Verdict |
|---|---|
| Each client allows a fixed time of its own pace | Once a commit takes longer than that time, each round lowers the pace, and the pace lowers the limit. |
| Each client tries a longer time, and keeps it if it writes more | One client among many always writes more, at the others' cost. They all end at the longest time. |
| Each client learns the commit's time from its waits | Clients learn different times, and the one with the longest takes the whole shard. |
| The node names a small window to every stream | A busy client among idle ones is throttled in normal times, and so is a takeover's backlog. The node cannot see a queue that lies in its sockets. |
| **The client says that it has an excess, and the node names a small window to those that do** | Chosen. Only the client knows its usual rate, and only the node sees the sum. A client at its usual rate is untouched. |

## How the node finds the window

Both forms ran against a modelled shard whose pace is redrawn every 20 to 300 ms. The figures are the share of its capacity that it reached, and the mean wait.

| Commits take | The pace varies by | Remember the best pace, and widen when the rate is 12% below it | The same, remembering more slowly | Narrow and wide by turns |
|---|---|---|---|---|
| 20 ms | 50% | 99%, 259 ms | 99%, 155 ms | 99%, 179 ms |
| 20 ms | 90% | 99%, **1,473 ms** | 99%, 215 ms | 99%, 236 ms |
| 400 ms | 0 | 92%, 422 ms | 91%, 412 ms | 94%, 475 ms |
| 300 ms | 50% | 94%, 570 ms | **78%**, 338 ms | 93%, 411 ms |

A remembered pace is biased either way. A chance dip is followed by a recovery, which looks as if the wider window had helped, so the queue creeps up.
If the memory is slow enough to stop that, each unlucky trial lowers the pace for good. Comparing a wide turn with the next narrow one has no memory, so chance only makes it wander.
Each turn must leave out its first wait. Otherwise half of a slow shard's turn has the other window's writes, and the two look alike.

The price is that a shard whose commits suddenly take 1.5 s needs over a minute to get its window back. A client's usual rate is not affected meanwhile, unless it has an excess too.
`OverloadWindowTest` has these cases.

## The client's part

A burst at twice a usual rate of 80% of capacity was shielded by that usual rate, until it was 5 s behind. So the usual rate now also stops counting once the waits have grown for two seconds in which the shard did as much as ever.
That finds an excess of 2% too. The three expected failures in `CongestionTest` now pass.

## On a real cluster

The write path had meanwhile become quicker, and `overload.json` no longer overloads it. Three copies took its burst of 480,000 writes a second whole, with a p99 of 79 ms.
So the burst was raised to 1.4 million a second for 10 s. Each row is one run with three copies, in memory, on a quiet machine of 32 cores. The old rule was not run at this rate.

| The window starts from | Writes a second | An accepted sending took, p50; p99 | Writes that the generator gave up | Takeovers |
|---|--:|--:|--:|--:|
| The shorter of the last two waits | 1,058,000 | 677; 2,413 ms | 1,395,000 | 0 |
| A wait that may rise only slowly | 1,029,000 | 327; 1,884 ms | 1,862,000 | 0 |

The first form took the burst's own first queue for a slow shard, and its first turn then lasted 9 s. Traffic was back to normal 2 and 3 s after the burst.

**The p99 misses 250 ms by far.** A client learns of its excess only from a late answer, and by then it has queued 250 ms of the burst. At several times a cold shard's pace, that is seconds of work.
That is the likely tail, but it was not traced. The generator also ran 300 ms late, since its retries share the machine. To cut the tail, a client would have to turn away writes that it has already queued.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A node that falls behind makes writes wait in order, and the client decides which new ones to turn away. Each write counts below as its length plus 256 bytes.

1. **The gate limits the backlog**, which is the admitted writes that the engine lacks (`Backlog`). Reads and sweeps wait for it, so it may hold about half a second of the engine's work,
   plus the writes being logged, within 16 to 64 MiB. Further writes are held back after their barrier, while reads and erasures pass them.
2. **The node gives each stream a window** (`WriteShares`). A shard's busy streams share 64 MiB of unanswered writes equally. Each reply names the window, and the Java client queues the rest.
3. **The client turns the excess away** (`Congestion`). Once writes wait over 250 ms and it sends more than its usual rate, it tells the node. Such streams share a window of about 150 ms of the shard's work,
   or more if that gets more written (`OverloadWindow`). Beyond its part, `tryWrite` gives `Overloaded` at once, and `write` waits.

The third rule spares a client that sends no more than it did while the shard kept up. For example, at 1,000 writes a second, all 3,000 keep their places through a takeover of 3 s.
That ends if the shard keeps answering but falls 5 s behind, or falls behind for 2 s while it writes as much as ever.

A write that gets `Overloaded` is neither stored nor audited. The node itself gives that answer in three cases:

- Its gate holds 192 MiB, after a long stall or from callers that ignore the window.
- A write has been held back for 10 s.
- A batch's `timeout_ms` has passed before it is judged.

A node's gates share a third of its heap, beyond which each may hold only an equal part of another third. With a heap under 576 MiB, the gate holds a third of the heap, and the other sizes shrink in proportion.
