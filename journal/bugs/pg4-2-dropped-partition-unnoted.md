# A dropped partition's keys went unnoted, and counted as noted

## Found by

An independent tester who tried to break the fixes of [known-2](known-2-rows-that-lost-their-parent.md) and
[known-20](known-20-long-transaction-delays-erasures.md). This covers pg4-2 and pg4-5.

## How it showed

After `DROP TABLE ... CASCADE` under a foreign key, or a drop that waited for a child's insert, the child outlasted a complete
erasure. A parent with one key in two spellings could not be truncated or dropped.

## Cause

The event trigger trusted a foreign key that the statement was about to drop, and read before the statement had its locks. Its
insert had one row for each spelling, with the same hash.

## Fix

It takes the statement's locks first, and reads whatever the keys. A concurrent detach is left to the agent's look for ownerless
rows. The insert has one row for each hash.

## Test

`LostParentsTest.soDoThoseThatWereBeingWritten`, `andThoseWhoseForeignKeyGoesWithIt` and
`aParentThatHasAKeyInTwoSpellingsCanBeTruncated`.

## Cost

The parent stays locked while the partition is read, as for a `TRUNCATE`.

## What failed

I had left the lock out to spare apps, and thought only of writes to the partition itself.
