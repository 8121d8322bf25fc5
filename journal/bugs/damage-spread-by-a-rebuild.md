# A primary's damaged rows spread to each copy that it rebuilt

## Found by

The developer who fixed the same mistake for replicas, by reading. An independent tester of the operator's tools then showed it on real nodes (ops6-2),
where one bit reached all three copies. That script passes with the fix.

## How it showed

In a test, one bit of a primary's blob pack was changed, and a follower lost its disk. The follower
was rebuilt, and could not read that row once it led, though the third copy was sound. A second rebuild would have left no sound
copy.

## Cause

A rebuild takes the primary's backup, which links the damaged file. Nobody read it.

## Fix

Before it sends a backup to a copy, the primary reads its rows. If they are damaged it asks the third copy to take over, which then
does the rebuild. If nobody takes over within 5 s, or both others have told the receiver that they are damaged, no better source is running
and it sends what it has.

## Test

`ReseedTest.aPrimaryWithDamagedRowsLetsTheThirdCopyRebuildAnother`, which failed without the fix, and
`aCopyIsRebuiltThoughBothOthersAreDamaged`.

## Cost

Each rebuild begins with a read of the primary's whole shard, during which it trims no log. Not measured. The damaged copy logs an
error and stays in the set; it is mended by emptying it.

## What failed

The first fix had the primary send anyway if the shard came back to it within ten minutes. An independent tester (brk6-2) brought it back with
a clean stop, and the damage reached all three. The receiver now keeps the count, for one rebuild.

Having the receiver refuse would keep it out for good, and with it every erasure partial. Having the primary count itself as lost
would stop the shard, since the receiver does not count either.
