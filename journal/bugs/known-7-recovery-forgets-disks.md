# known-7: a recovery forgot write-offs, and disks that came and went

## Found by

The project's own journal, before the testers began.

## How it showed

By reading. It was not run on a cluster before the fix.

## Cause

The registry came from one disk or backup.

## Fix

A recovery repeats the write-off of each node that the newest known state of each of its shards shows as written off, whether a copy or
a disk has that state. A disk that both joined and left in lost commands is known to no survivor, so it cannot be named. Every
certificate says `authority_recovered`, and its page says what that means for the list.

## Test

`SurvivingLayoutTest.aWriteOffCountsIfTheNewestStateOfItsShardShowsIt`, and `AuthorityBackupTest.aBackupRevivesNoKeyAndForgetsNoStore`.
The first fails under the mutant `recovery-takes-old-write-offs`. No test repeats a write-off on a cluster.

## Cost

A certificate has one more member. Who wrote the disk off, and why, is lost.

## Still open

The disk that no survivor knows of. `RecoveryGapsTest.aDiskThatCameAndWentAfterTheBackupIsNamed` is expected to fail. No fix was tried. One would have each store
node keep its shard's list of disks, which helps only if such a node survives.
