# Job ids

## Problem

A job's id was its offset in the log. Every shard of every queue has the same offsets, so acknowledging job 12 on the
wrong shard deleted another subject's untaken job, and answered 200. Released clients hold an id in a positive `long`,
and an id must survive restarts and, later, a shard's move or split.

## Options

| option | verdict |
|---|---|
| The shard's number in the high bits | Leaves other queues, guesses and reused offsets, and goes stale at a split. |
| Accept an ack only for a job with a lease | Two shards often have the same offset out at once. Leases are in memory, so an ack after a restart would be lost. |
| The offset plus a check code | Offsets pass 2^40 after a repair, which leaves about 20 bits: one foreign ack in a million would pass. |
| A random id stored with each job | Sound, but changes the record and adds an index write to every job. |
| **The offset plus the id of the epoch that wrote it, scrambled reversibly over 63 bits** | Stores nothing. Any other number names a given job with a chance of 1 in 2^63. Chosen. |

The first idea was to use the log's id as the key. A disk put back from a snapshot keeps that id and uses offsets again,
while an epoch is drawn at each start. The scrambling is no secret: it stops mistakes and counting, and whoever may
acknowledge a job may take it anyway.

Whether a job has been handed out is not logged, so it cannot be checked after a crash. Instead the id is not shown
until then: a listing gives a waiting job's offset, which acknowledges nothing.

## Unknown ids

The released client's workers stop at any ack error that is not transient, and hold old ids across the upgrade. So gRPC
and frames succeed and list the unknown ids in the reply. The new client turns that into NOT_FOUND, and HTTP gives 404.

## Cost

One thread, three rounds, on a shared 32-core machine at a load average of 42.

| epochs in the lineage | making and resolving the id of a job of the newest epoch | rejecting a random id | random ids accepted |
|---|---|---|---|
| 10 | 12 to 15 ns | 21 to 25 ns | 0 of 30,000,000 |
| 10,000, the most that are kept | 12 to 14 ns | 7.6 to 7.8 µs | 0 of 60,000 |
