# Blobs: from a file each to packs

## The problem

A blob store takes values of up to 64 MiB, but most are small: the workloads' are 1 to 64 KiB. Ids and keys have up to
128 characters, including `/` and `..`. The verifier must find a subject's blobs without trusting the sweeper.

## First design: the file system as the only record

A blob was the file `BUCKET/SUBJECT/KEY.GENERATION.OFFSET`, in base32hex. Metadata in RocksDB was turned down then, because a
crash could leave the two apart, and a file with no entry would escape the verifier. With 15,000 blobs it looked
fine: 114 µs a write, and 84 ms to sweep 2,000 on 16 threads.

`restored-replica.json` has 543,000 blobs of 108,600 subjects, and never finished. A copy cut to 20,000 subjects showed why: the
burst completed at **about 100 erasures a second**, so the real one would have needed some 18 minutes. An unlink took about 370 µs on
ext4 with `discard`, and the 16 threads did not help, because they were shared out within a subject and each had five
files. Every backup also made a link for each blob, and every checkpoint synced the whole file system.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Unlink many subjects' files side by side | Backups, checkpoints, restores and clean-up would still pay for each file. |
| Small blobs as values in RocksDB | Compaction would rewrite 8 GB several times, and a sweep would read the bytes that it deletes. |
| RocksDB's own blob files | Large blobs would still need a second mechanism, to be streamed. |
| The key-value engine for rows and the append log for bytes | The two flush apart, so a crash could lose the record of an overwritten value. |
| **Rows in the key-value engine, bytes in packs, and waste found by marking** | Bytes now leave the disk at a purge, as in every other engine, and no longer at the sweep. |

Marking answers the old objection. Nothing records a removal: a purge reads the index, adds up what each pack still holds, and
replaces every pack whose size differs. So bytes that a crash left with no row go too. A row that a power cut left
with no bytes must not count, or it could make up exactly for a swept blob of the same size; a test pins that.

## Figures

One run each, on a 32-core virtual machine.

| | A file each | Packs |
|---|---|---|
| 20,000 erasures of 5 blobs each, shared machine | 3,600 complete after 37 s | All complete in 7.8 s, the blob stores in 4.7 s |
| Set-up of that copy, 1.3M rows, shared machine | 10.7 s | 10.3 s |
| The real burst of 108,000: the blob store's p99 | Never finished | 8.1 s, among the quickest of the stores |

The guess that making the files was slow too was wrong: set-up did not change.
