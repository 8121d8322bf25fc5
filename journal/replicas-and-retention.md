# Replicas, backups and retention

## Problem

The log must not grow for ever, yet any data folder, however old, must roll forward. A replica must
stay within a second of its primary without slowing it.

## Feeding a replica

| option | verdict |
|---|---|
| Push each frame from the log's thread | Least lag, but it needs a queue for each replica, a rule for when that fills, and a second path for catching up. Not built. |
| **A thread for each replica reads the files, and polls every 10 ms at the end** | One path for following and catching up, nothing on the write path, and no memory held for a slow replica. Chosen. |

Frames travel as they lie on disk, so a record is encoded once. Lag was timed from outside: read the
primary's durable offset, then poll the replica until it has applied that far. At 150,000 writes/s of
200 bytes for 15 s, on a 32-core machine shared at a load average of about 55, 206 samples gave a
median of 15 ms and a maximum of 153 ms. At a load average of 110 they were 31 ms and 232 ms.

## When a replica serves

Two rules pull against each other: a node with an old disk must catch up before it answers, and a
replica should answer while its primary is down. A replica cannot see from its data folder that the
folder is old, so it keeps its last checkpoint's offset beside its fences. With a silent primary it
serves only if the data reaches that far.

A replica that is ahead of its primary could simply reseed. That would destroy the last copy of the
writes that the primary has lost, unasked. So it stops following instead. Accepting the loss on the
primary moves the log's start past every replica, and they then reseed by the ordinary rule.

## Retention

A backup at every fixed amount of log would make the total cost quadratic in the store's size
wherever a backup must copy, so the interval grows to a quarter of the last backup. Replicas do not
hold the log back, because a dead one would fill the disk. Instead 1 GiB is always kept, so that a
replica that is a minute or two behind at full rate replays rather than reseeds. It was 128 MiB: see `bulk-erasure.md`.

After 4.8 million writes of 200 bytes the data took 1,143 MiB and the log 272 MiB. The two backups
took 1,212 MiB beyond what they shared with the data: RocksDB had compacted away the files that they
link to. Hard links make a backup quick, but on a busy store they do not make it small.

## Recovery times

The same store, from starting the process to `/readyz`, on the shared machine at load averages
between 60 and 115, one run each. Every hundredth subject was then counted on both nodes, and none
had fewer rows than had been acknowledged.

| event | work | time |
|---|---|---|
| SIGKILL under 150,000 writes/s | replay 175,032 records | 4.0 s |
| primary's data folder deleted | copy the backup, replay 59,399 records | 3.4 s |
| replica's data folder deleted | fetch the backup over loopback, replay 59,399 records | 8.6 s |

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

At its start a replica serves once it has caught up. If the primary is silent for 2 s, it serves what it has, unless it may once have served more.
If it is too far behind for the primary's log, it fetches the primary's newest backup, and reads fail meanwhile.

It stops following if it is nearly full, or holds records that the primary lacks. A replica that cannot follow a running primary for 10 s raises a `not_following` alert, which stops no erasure.

`cenotaph backup NODE` works while the node serves, and saves every write that was confirmed before it. If a follower or replica gets no answer from
its primary for 5 s, it backs up what it has, and the command fails with 503.

Each copy also backs itself up daily, or as its schedule's `backup_every_s` says, which can be up to half of `backup_retention_s`.
It does so sooner when its log has grown by 256 to 384 MiB or a quarter of the last backup, whichever is more.
The log keeps everything since the oldest kept backup, and at least 1 GiB, so it grows while backups fail.

A backup that finds damaged rows fails, and raises a `damaged_rows` alert. One of three copies then mends itself from another. For an only copy or a replica, stop the node, move the shard's data folder away and start it, so that it rebuilds the rows. If an only copy's older backups are damaged too and its log is trimmed, the alert stays until the app replaces those rows, and backups go on.

Each copy keeps its two newest backups for up to `backup_retention_s`, which is seven days by default. One stays longer if its node is stopped, if a replica is fetching it, if it is a primary's only backup, or if a repair has set it aside.

A primary whose rows are damaged hands the sending of a backup to the third copy. If that one is away or damaged too, the backup is sent as it is, and the receiver's own data is set aside.
