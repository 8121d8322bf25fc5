# trail-1: a recovery counted the archives of an authority that was started empty

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

The only store was down, so the archives witnessed Ann's erasure. The authority and the archive were lost, and all the members were started by mistake, beside an empty volume.
`restore` then opened the store at once, and it served Ann. The command also said that the archives had taken their last change seconds before.

## Cause

The empty authority wrote a backup into each member's folder. The fix to [oath-1](oath-1-recovery-forgets-that-the-archive-witnessed.md) counted folders by name, and only a disk could be known as started empty.

## Fix

An archive can now be known as started empty too. It then outranks no other source, and does not raise the feature level.
Such a folder counts as lost, and so does one that was written from disks that had been put back. The command says so in place of its time.

If neither history has an erasure and no backup was given, the archive with the earlier founding is the real one.

## Cost

After such a recovery, no store serves until `hold confirm`.

## Test

`LostFactsTest.theArchivesOfAnAuthorityThatWasStartedEmptyWitnessedNothing` was seen to fail without the fix. The tester's script passes in both its forms.
