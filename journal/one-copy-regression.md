# Why 0.3.0 was slower than 0.2.0 with one copy

## The problem

At 500,000 writes a second on one copy, 0.2.0 had a p50 of 11 ms and a p99 of 31 to 102. Release 0.3.0 had a p50 of 45 to 102 ms and a p99 of 212 to 561, though its servers used less CPU. No benchmark had been run between the fixes that lay between them.

## The suspects

Less CPU with more delay means that something waits. Reading the 278 commits' changes to the write path gave two new uses of the disk.

| Addition | What it does | Why it is there |
|---|---|---|
| `ConfirmedMark` | Writes a few bytes to a file in the spool at every commit, unsynced, before the writes are answered. Network threads read the mark under the same lock. | [A log that was put back](bugs/known-15-disk-put-back-a-moment.md) |
| `ReceivedLog` | A replica appends every frame to a growing file and syncs it. | [A restarted replica had a hole](bugs/restarted-replica-has-a-hole.md) |

## The measurement

[A patch](alternatives/without-mark-and-received-log.patch) on 0.3.0 switches each off. It is unsafe, and only for measuring. The command was `EXP=VARIANT bin/cenotaph bench --workload workloads/main.json --duration-s 15 --writes-per-s 500000`, on an otherwise idle 32-core EPYC virtual machine. There were three rounds, with the variants in a different order each time. The runs end before the large subject is erased.

| Variant | p50 in each round, ms | p99 |
|---|---|---|
| 0.2.0 | 14, 17, 21 | 55, 75, 102 |
| 0.3.0 | 23, 76, 79 | 84, 246, 223 |
| Without the mark's write | 18, 13, 16 | 187, 55, 131 |
| Without the replicas' log | 13, 24, 28 | 44, 117, 90 |
| **Without both** | **13, 13, 13** | **45, 42, 49** |

Without both, 0.3.0 beat 0.2.0 in every round. So those two account for the whole regression, and the client's changes for none that shows. Each alone gives back most of the median, and neither alone steadies the tail. Three runs cannot say which matters more.

## What is not known

How the two slow each other was not shown, and no per-thread profile was taken. The slow runs wrote fewer bytes for each write (1,390 against 1,700) and used less CPU, which fits larger batches behind slower syncs. One guess is that a growing file and a file that is always dirty make each log sync wait for the file system's journal. The write log avoids that by preparing its segments.

A wrong guess was that the mark's write blocks for long. It took 5 ms or more only 16 to 32 times in a run, for at most 0.2 s in all.

## What follows

Both guard against a loss, so both stay. The mark now goes to a mapped page, and a replica syncs far less often. [Feeding the copies](feeding-copies.md) describes both.
