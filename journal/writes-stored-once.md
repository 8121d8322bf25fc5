# Storing a resent write once

A client whose primary dies cannot know which of its unanswered writes were stored. If it gives up, the app sees failures at every
takeover. If it sends them again, an append log or queue holds some twice, and in a key-value store a repeated put can undo a newer one.
So each write has a *stamp*: a sender and an id, an idempotency key, or both.

## Where repeats are found

Only the last of these was built.

| Option | For | Against |
|---|---|---|
| Every copy drops repeats as it applies the log | Nothing to track for writes in flight | All copies must forget the same senders at the same offsets, or their rows diverge. Purges and refusals on replay give them different records, and a checkpoint would need the table exactly at its marker. |
| The primary keeps a future for each write in flight, and a resend waits on it | No record for a repeat | An allocation and a map entry for every write, and a second path for answers |
| **The primary judges before it logs, and logs a blank record for a repeat** | The log decides, so tables may differ | A second table on the primary, and two bytes and an offset for each repeat |

The blank record is what makes a resend share its original's fate. It lies later in the same epoch's log, so it commits only if the
original does. The primary's table begins as a copy of the engine's and ends with the epoch, which disposes of writes that were logged
and then cut off. The judging is after the gate, so an erased subject's resend is refused and audited.

A saved table is taken after the checkpoint's marker and before the rows are flushed. So it lacks nothing that replay will not bring,
and claims nothing that the rows lack.

## The record

A separate record for each batch was the first idea. But group commit may end a frame between any two records, and frames commit one
by one. So the stamp is in the write's own record: spelled out at the start of a run of ids or of a frame, and otherwise one bit of
the type byte. A purge replaces a stamped record by a blank one with only the sender and id.

A record that the gate refuses on replay adds no stamp. That is harmless, since its tombstone refuses every resend too.

## Forgotten or new?

The senders have 8 MiB, which is about 50,000 of them, and the idlest goes first. A resend from a sender that is not in the table may
be a repeat. It may also be a new client's first batch, lost with the primary, which must not fail.

| Option | Why not |
|---|---|
| Call it new until the table first drops a sender | Every long-lived shard has dropped one |
| Register each sender in the log first | A committed round trip before each client's first write, and before each upload |
| The client quotes a log offset that it has seen | A new client has seen none |

Instead a sender says when it started, and the table keeps the latest start among those that it has dropped. One that started later
was never dropped. That compares constants, so it needs no right clock. A clock far ahead could make later senders look forgotten, so
the mark is kept for 256 groups of senders, and it spoils only its own.

A forgotten sender may come back with new writes. Its entry then vouches only for ids from its first batch that is not a resend. The
log records that flag, because a follower may have dropped a sender that its primary still knew.

A forgotten sender's first sending may be an original that has arrived after its resend. So it is doubted too, and a sender that still waits
[restarts](bugs/known-8-forgotten-repeats.md).

## Idempotency keys

The plan was to keep a hash, as something that reveals nothing. But subject ids are known from their tombstones, and a key may be an
order or card number, so a hash confirms a guess for as long as it stays. On a quiet shard that is for ever. So the log keeps the hash
inside the subject's record, the table keeps it with the subject and generation, and purges and scrubs remove both.

The bound is a count, the shard's last 250,000 keys, and [more while they are young](bugs/known-8-forgotten-repeats.md). The hash
has 128 bits because a false match loses a confirmed write.

| A full table of keys | Heap | Copying it, which holds up the engine at a checkpoint | Judging a key | Applying one |
|---|--:|--:|--:|--:|
| `LinkedHashSet` | 40 MiB | 47 ms | 1.0 µs | 0.6 µs |
| **Nine blocks of arrays, the full ones shared** | 21 MiB | Under 1 ms | 1.7 µs | 1.0 µs |

The file is then 11.5 MB. A node's heap may be as small as 256 MiB, and the pause would have been in the write tail.

## Cost of senders

Thread CPU time for each write, in one thread, with 200 senders and 256-byte values; the median of seven rounds of a million writes.
The machine was busy, with a load of 40 on 32 cores, and 70 for the blocks above. Differences under about 20 ns are noise.

| Batch | Log bytes added | Judge, ns | Encode, ns | Decode, ns | Apply, ns |
|--:|--:|--:|--:|--:|--:|
| 1 | 18 | 51 → 135 | 90 → 130 | 108 → 133 | 4 → 70 |
| 10 | 1.8 | 13 → 55 | 94 → 98 | 99 → 117 | 9 → 47 |
| 50 | 0.4 | 12 → 37 | 76 → 73 | 99 → 83 | 4 → 30 |

Each pair is without and with a sender. At 500,000 writes/s in batches of ten, that adds about 0.04 of a core across the primaries.
A key adds 16 bytes to its record.

## Dead letters

A job used to become a dead letter in the primary's engine alone, so a takeover or a replay would have revived it. Now a take only
reports the job, and hides it for five seconds. The node logs a record, and every copy marks the job when it applies that. If the
record is lost, the job comes up again by itself, so nothing has to retry. The take's answer waits for the record, which keeps a
listing after it as it was.

Deliveries are still not logged, as that would add a record to every job. Each copy counts its own, so takeovers can give a job more than five.

Reading the queue as a follower showed two costs that a primary does not have. Neither was measured. An ack for a job with no lease
wrote out the engine's batch, and every ack on a follower is such a one. And only takes moved the mark below which there is no job, so
a new primary's first take would have passed the tombstone of every finished job. Now acks move it too.

## On a running cluster

One queue with three copies, on one busy machine. The Java client sent 120,000 jobs while the primary was frozen and woken, and its
successor killed. All were accepted, and the queue held 120,000. Over HTTP, four keyed writes were repeated after each of four takeovers,
and added no job. Each new primary handed out the three taken jobs, and neither the finished one nor the dead letter.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

The Java client arranges that by numbering its writes. A shard remembers about 50,000 such clients, and each one's newest 8 million writes. An older repeat is not stored, and its outcome is reported as unknown. A shard also remembers up to 32,768 refusals that their clients may not have heard. Beyond that it answers `Overloaded` instead of refusing.

A shard remembers every key for two minutes, and the last 250,000 for longer.
