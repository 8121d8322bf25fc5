# Rebuilding a copy, and going on after a loss

Rebuilding from a backup, wiping a written-off disk and `accept-loss` with three copies were written with the protocol, and first
run later. This records what reading and running them showed.

## Accepting a loss always starts a new log

At first a survivor with a sound log just took over. That had three faults.

- A copy that returned with more cut its log back to the survivor's end. A follower applies only what it has heard to be committed,
  so its last confirmed writes were in the log alone, and went without a trace.
- Copies were compared by their logs. One that had only a backup ranked with an empty node, and replicas were not asked at all.
  With all three destroyed, the shard would have started empty.
- The lost offsets were used again.

A flag on the epoch could have told a returning copy that its tail was given up rather than unconfirmed. That is a new field in
the log's history, and a branch in the takeover. Instead the survivor applies its whole log and makes the same repair as a shard's
only copy, whose new log starts 2^40 offsets on. No old log can then be continued, so each other copy is rebuilt. The jump itself
tells it to apply its tail and set the result aside. The price is a full transfer to a copy that was only a little behind.

Copies are compared by asking each what it holds: the epoch of its last record first, and then the offset. A backup keeps no
lineage, so where an epoch is unknown the offset decides, and `--from` settles any doubt. Replicas offer to every copy while the map
says that the shard has stopped.

## A written-off disk may lead, but not serve

The authority refused a written-off copy's claims, while the election waited for the best log to claim. If that disk held the last
copy of a write, the shard would have stayed down and given no reason. It now claims, rebuilds the others and hands over. It answers
no client meanwhile, counts included, because erasures complete without it.

If a loss was accepted before it returned, wiping it would destroy the last copy of those rows. They go into a backup that is set
aside, and the disk is then never reported as wiped.

## Pacing

The receiver syncs every 2 MiB, as [other large files](sync-bursts.md) do, where it used to sync the whole backup at the end. The
sender rests 50 ms after each 2 MiB, but only while a follower confirms it as primary, which is to say while writes can go on. It also
stops resting once a later backup exists, or the log could be trimmed past the one in transit and the rebuild would start over. The
rest is a guess: the machine was too busy to measure its effect on writes.

## Two faults that were somewhere else

The first rebuild test hung because the log was never trimmed. A replicated log keeps the segment with its last committed frame,
by stopping one offset short, and a trimming step ended exactly on a segment's start. So a step of one segment dropped none.

Workers that stopped for good after a takeover, with nothing logged, fit a fault that was fixed at that time: every ack at a new primary
failed as "starting or stopping". Workers repeat such a call silently, and take no more jobs while acks pile up. Reading the take and
ack paths found no future that can stay open, since each of the client's calls has a deadline. Workers now warn while they wait.
