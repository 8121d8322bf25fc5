# An only copy's disk that is put back by a moment goes unnoticed (open)

## Found by

It was known from the design.

## How it showed

The node serves on without the writes that it confirmed after its last mark.

## Cause

The authority hears of the log's end once a second. Such a disk is, byte for byte, one that lost power before those writes arrived.

## Fix

None yet. Only a witness that hears of each write after its sync and before its confirmation can tell the two apart. A store that runs on a lease can
have none.

The other half of known-15 has no fix: with one copy, a lost log held the only bytes of the writes that no replica or backup had. The node stays out
and says so. Three copies avoid both.

## Test

`DiskIdentityTest.aDiskThatIsPutBackToJustAfterTheLastMarkIsNoticed` is expected to fail.

## Cost

None.

## What failed

A prototype held each confirmation until the authority had committed the mark. With four shards at 10,000 writes/s on a crowded machine, the median
write went from 5.7 to 55 ms in one pair of runs, and from 12 to 20 ms in another. Neither broke a promise. It was not finished: it puts a steady
stream of commits from every busy shard into the fence log, ties writes to the receipts of large erasures, and leaves writes unanswered while the
authority is down. A witness in the authority's memory, reached by a barrier, would cost less, and was not tried.

A rule that a restarted copy must catch up before it votes was considered, and closes nothing. A takeover already hears both members of each pair if either has
restarted. When both are put back, the write may be on no disk that is left, so there is nothing to catch up from.
