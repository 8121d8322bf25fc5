# When the client sends a batch

## The problem

64 clients spread 500,000 writes/s over about ten nodes: 640 streams, each with a write every
1.3 ms. A gRPC message costs far more than a write inside one, so the cost follows the number of
messages. But a lone write should not wait, and nor should the neighbours of a refusal, which is
answered only after its audit.

## Options

| option | verdict |
|---|---|
| A fixed delay before each batch | Not built: every lone write pays it. |
| A window of N batches in flight | Not built: at this rate per stream a window of two sends nearly every write alone, and a window of one stalls behind a batch that holds only a slow refusal. |
| Send if the last batch is answered, the queue is worth a message, or a linger has passed | Built. |
| The same, with the linger counted once for each unanswered batch | Kept. |

Lingers, deadlines and redialling share one timer for each client, which ticks only while a write is
outstanding. Deadlines are checked at the heads of two queues, so a write has no timer.

## Figures

Ten fake nodes and the clients ran in one JVM over loopback, with 200-byte values, a 2 ms commit
cycle and 5 s of offered load. **Other work had the 32 cores overloaded (load average 33 to 114)**,
so latencies meant nothing, each row is one run, and only the batch sizes are worth comparing.

| linger | clients | offered/s | reached/s | writes a batch | cores, both ends |
|---|---|---|---|---|---|
| fixed 4 ms | 1 | 500,000 | 497,000 | 64.5 | 3.3 |
| fixed 4 ms | 64 | 500,000 | 499,000 (cold) | 4.7 | 14.3 |
| fixed 4 ms | 64 | 500,000 | 455,000 | 5.2 | 6.6 |
| fixed 1 ms | 64 | 500,000 | 263,000 | 2.1 | 5.5 |
| fixed 10 ms | 64 | 500,000 | 371,000 | 8.4 | 4.7 |
| fixed 4 ms | 64 | 1,000,000 | 304,000 | 4.3 | 5.0 |
| *later, at load average above 100:* | | | | | |
| fixed 4 ms | 64 | 200,000 | 69,000 (cold) | 2.3 | 3.3 |
| growing from 4 ms | 64 | 200,000 | 198,000 (cold) | 4.5 | 7.5 |
| fixed 4 ms | 64 | 500,000 | 180,000 | 3.3 | 4.2 |
| growing from 4 ms | 64 | 500,000 | 262,000 | 5.4 | 5.4 |

The wrong guess was that batches would grow by themselves once replies slowed. With a fixed linger
they did not: at 1,000,000/s offered they stayed at 4.3 writes, because the linger kept firing.
Hence the growing linger. Its gain in throughput is unproven, as the runs got different shares of
the machine. 1,000,000/s from 64 clients has not been shown.

A write waiting for a node that had been down for 2 s was accepted 68 to 85 ms after the node
listened again (four restarts).

## Failover must not erase twice

A silent authority node has the next one asked after 200 ms. The first copy is still in the paused
node's socket, and may run after the subject has been reopened. So the client never sends "any
generation". It guesses the first, which costs no look-up, and repeats with the reply's generation
for the few subjects where that was wrong.

On the default cluster, on the same busy machine, an erasure sent while the first node asked was
stopped with SIGSTOP took 925 ms. A write to a stopped store ended as unknown after 15.0 s, and the
next was accepted 32 ms after the store resumed.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

- Values over 1 MiB have `maxBytesPerNode` to themselves, so they never crowd out small writes.
- One thread's accepted writes to one subject apply in the order sent, so a value over 1 MiB holds up its subject's later writes.
- The client also notices when it sends a shard more than the shard can store. Once writes wait over 250 ms, it allows only enough in flight to keep the shard busy, which is one to five seconds' worth. Writes at the app's usual rate are exempt, so they ride out a takeover.
- Once four calls to a shard are under way, further gets and lists wait up to 1 ms and share a call, which makes each much cheaper. In gRPC that call is `Rows.ReadMany`.
- With three copies, reads, takes and acks are repeated at the new primary until the deadline. With any number, they are repeated on a new connection if theirs is lost.
- A count is answered by the primary, unless the call names a copy, which may be behind. A primary refuses a subject that is not the named shard's.
- A job's ordered writes go a batch at a time, and if one fails, so do those behind it. Failed takes and acks are repeated, with a warning every 10 s.
- Writes' futures complete on the common pool, so give the executor of `WorkerOptions` to any later stage that blocks, too.
- A call to the authority goes to the node that answered last, and also to the next if that one fails or is silent for 200 ms. It takes effect at most once, and never after its answer.
- In Python, `take` passes a shard that is down, and gives an empty list only if every shard has answered. Once a write of `put_many` is `Unavailable`, those that are still to go to its shard are not sent. It sends up to 250 writes in one HTTP call, if their values have at most 8 KiB.
