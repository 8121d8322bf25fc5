# known-7: a recovery forgot write-offs, and disks that came and went

## Found by

The project's own journal, before the testers began.

## How it showed

By reading. The missing disk was later seen on a cluster: after a restore, a certificate no longer named both of a replica's earlier disks.

## Cause

The registry came from one disk or backup.

## Fix

A recovery repeats the write-off of each node that the newest known state of each of its shards shows as written off, whether a copy or
a disk has that state.

A disk that both joined and left in lost commands was known to no survivor. So a store's directives now list the disks on which its copies have started, and each copy
saves that list beside its spool. A recovery merges the lists of the store's own nodes and of every history. At a place's next start or write-off, each listed disk that the registry
lacks becomes a written-off copy that has purged nothing, so all its shard's certificates name it. Every certificate also says `authority_recovered`.

## Test

`SurvivingLayoutTest.aWriteOffCountsIfTheNewestStateOfItsShardShowsIt`, and `AuthorityBackupTest.aBackupRevivesNoKeyAndForgetsNoStore`.
The first fails under the mutant `recovery-takes-old-write-offs`. No test repeats a write-off on a cluster.
`ForgottenDisksTest` and, on a cluster, `AuthorityBackupTest.aCertificateStillNamesADiskThatCameAndWentAfterTheBackup` fail without the merge. The mutant is `recovery-forgets-disks`.

## Cost

A certificate has one more member. Who wrote the disk off, why and when are lost. So are its purges and any wipe, so it may be named for an erasure of which it holds nothing.
A store's list holds 256 disks, which is about 6 KB in each change of its directives.

## What failed

Two designs were rejected on paper. Listing only written-off disks misses one that was in use until the disaster. Writing disks off during the recovery could take the one in use for an old one.

## What cannot be known

If no node of the store answers the recovery with its spool, nothing that the recovery can read knows of the disk. The same holds for one that 256 later disks have pushed off the list.
Certificates then name the store in `stores_with_unlisted_disks`, which `ForgottenDisksTest.aStoreWhoseNodesRememberNoneIsSaidToHaveUnlistedDisks` checks. Sending the list to other stores would narrow that, and would let one store's node put claims on another's evidence. It was not built.
