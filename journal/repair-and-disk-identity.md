# Repair, and knowing a disk

## Problem

Three faults were reproduced on the first release.

- With a primary's disk lost, `accept-loss` started an empty log and the replicas reseeded from it. 993 confirmed
  writes, all still on a replica, became 0.
- A wiped primary was recognised by having fewer starts in its log than the authority had seen. One start without
  the authority evened the counts, and it served as an empty store.
- A second total loss began the log at 2^40 again, behind the replica, which never reseeded and still looked ready.

All three came from comparing numbers that say nothing about which history they belong to.

## What the authority records

| option | verdict |
|---|---|
| A random id for each disk | Catches a wipe, but an old snapshot has the same id. Not built. |
| The epoch, a random id that the log already draws at each start | Catches a wipe, and any copy from before the last start. A snapshot of a running node passes. |
| **The epoch before it takes a write, and the log's end each second and at a clean stop** | Also catches that snapshot, unless it lacks only the last second. Tells a repair how much is missing, and where a new log may begin. Chosen. |
| The log's end before each acknowledgement | Exact, but puts a Raft commit in every write. Synchronous copies are the way to close the last second. |

The mark travels as an observation in a receipt, so it is ordered, and a superseded process cannot change it. The
authority only stores it and hands it back at the next start. The node judges, because only it has the list of epochs.
An idle primary sends nothing.

A repaired log starts 2^40 past the mark and past every copy found. So a mark below a log's first offset belongs to a
log that this one replaced. That spares a flag for "the loss was accepted", which a crash or a recovery of the authority
could have lost.

A node that first ran under the first release has no mark. Its log is adopted, unless it is empty and was either created
by this release or fails the old count of starts.

## Getting the replica's copy

| option | verdict |
|---|---|
| The command copies folders | Works on one machine only. |
| The primary calls its replicas | Every replica would have to serve its unfiltered files, and the primary would need each one's address. |
| **Replicas offer, and send when asked** | They already call the primary ten times a second while it is away, with a token that it checks. Chosen. |

A silent replica stops the repair until the operator names it in `--without`. Going on without it forks the shard, and
that should be a decision.

## Never reseeding over the last copy

The first idea was to compare offsets: a replica at or below what the repair kept may reseed. That fails at the second
repair, which keeps an offset above 2^40, so that a replica left behind by the first looks older and is wiped. Each copy
therefore keeps a lineage, the list of epochs with the offsets that each wrote, and a new log inherits the lineage of
the copy that it starts from. A replica reseeds only if its position is in its primary's lineage. Epochs used to be
forgotten once their records were trimmed; now 10,000 are kept. Where a lineage is missing, the replica is treated as
holding more, which costs an operator's command and no rows.

Merging a returning replica's extra rows into the primary was rejected. Without the lost log, a row that the primary
lacks cannot be told from one that was deleted after the repair. The replica keeps its rows, answers reads and is not
ready. The operator can copy rows out, repair again with `--from`, or give them up, which takes a backup first.

That backup was at first an ordinary one, so on a primary the next backup deleted it, and the repair's own two backups could
displace an older one that went further than the chosen copy. Such backups are now marked with a file, stay until they
expire, and never count as the newest. A field in the manifest was rejected, because a scrub rewrites it from another thread.

## Shard counts

A node confirms other shards' erasures unseen, so with a wrong count it confirmed some of its own. Starts and receipts
now carry the count, and the authority refuses any but the registry's. The same false progress could arrive on a folder
moved from another shard, so data and log folders name their shard.
