# The proof when a shard has several copies

## The problem

The authority kept one record for each node, and took a node to be a shard. With three copies that record would have let one machine
confirm for all three. It also could not tell a new disk from a restored one. A node that came back empty swept nothing, confirmed, and
the certificate never mentioned the disk that had held the rows. For the same reason `nothing_found` was claimed for a subject whose
only rows had been on that disk, or had gone in an accepted loss.

## What a new disk is

| Option | Verdict |
|---|---|
| The same record, treated as a restore | Not built. The old disk's purges and backups would be overwritten, and they decide which erasures must name it. |
| The same record, with a list of former disks and a set of positions for each | Not built. Verifications, lapses and purges are in the table under the record's number, so the two disks' evidence would be mixed. |
| **A new record with a new number; the old one is frozen** | Chosen. Every look-up works on the old disk as it did. The new record takes over only the incarnation, which refuses old processes, and the log's mark, which shows that writes are lost. |

An operator's write-off freezes the record in the same way. The disk may start again, because it can hold the last copy of some writes,
but its receipts only ever make its record worse. A disk that was *replaced* and is then put back becomes yet another new copy. Handing
it its written-off record would leave a one-copy shard with nobody to wait for, and every erasure would complete unchecked.

A start that gives the first id ever recorded for a copy writes nothing off. That is how data from 0.1.0 gets its id.

## What a late copy must confirm

| Option | Verdict |
|---|---|
| Everything, as a late store does | No. Replacing one disk would make every erasure of its shard partial, and withdraw every certificate. |
| Only erasures that follow its registration | No. An erasure that was waiting for a dead one-copy node would complete when the node came back on a new disk, with no count by anyone. |
| **Everything that its shard had not confirmed when it was registered** | Chosen. It sweeps the rest before it serves, and certificates show it as `joining` until it has. |

One set of positions was not enough. An erasure that has lapsed on the old disk must wait for the new one, but keeps the date on which it
was first complete. So a copy has what its shard had *ever* confirmed, for dates, and what still stood, for completion. Writing off a
copy removes its open lapses from the others' exemptions, or the write-off would end a lapse that nobody had checked.

`purged_at` does wait for a late copy once it has started, since it may have been sent bytes that were not yet purged. It does not wait
for a written-off disk, which is named beside it. A disk that had purged an erasure is still named if it listed a backup that may hold it.

## Counts

Copies hold the same rows, so the largest count stands. It is exact only if every copy's is, because a follower that is behind drops an
erased subject's rows as it applies them, and so can count too few without knowing it.

`nothing_found` is now withheld for a shard if a disk was written off before it had counted, or a loss was accepted before the shard
confirmed. That lasts, so such a shard no longer warns of a typo after the erasure. The preview still does. Sparing disks that were
wiped was written and taken out again: a disk can come back and be wiped after the loss of its writes has been accepted.

A log that replaces a lost one skips 2^40 offsets, so the authority learns of a loss from the log marks that it already records. A shard
with three copies goes on from an existing log, so the copy that accepts the loss reports it, and does not lead until that is committed.

## Cost

Deciding that an erasure is complete used to visit every shard of every store, to look for withdrawn confirmations. It now visits the
owning shard's copies, and the withdrawals are gathered once for each state. One thread checked 10,000 complete erasures in 14 stores
of 4 shards, in 21 rounds of 100,000 checks. Each range is over three runs. The machine was busy, with a load of 40 on 32 cores.

| | Best round, ns a check | Median round |
|---|---|---|
| Before, one copy | 680 to 737 | 816 to 1,057 |
| After, one copy | 654 to 733 | 876 to 991 |
| After, three copies | 918 to 981 | 1,003 to 1,590 |

## What is still wrong

A recovery of the authority knows only the disks in the image that it starts from. It writes off the recorded disk again when the node
gives another id, but a disk that both came and went after that image is named nowhere.
