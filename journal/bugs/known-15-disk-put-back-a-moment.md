# A disk that is put back by a moment goes unnoticed (narrowed)

## Found by

It was known from the design.

## How it showed

After a crash, an only copy or two of three served on without the writes that were confirmed after the last mark.

## Cause

The authority hears of the log's end once a second, and nothing else was asked.

## Fix

Three more witnesses are heard.

- **The spool folder,** which is never restored. Each copy overwrites a mark there after each commit and before its answers (`ConfirmedMark`). At a start it counts as the authority's
  mark does, so an only copy stays out, and two of three wait for the third.
- **A writer.** A reply names a place in the log, and the Java client names it again on its next stream. If a later epoch began short of that place, the node raises `writes_lost`.
- **The third copy** was waited for already if it was in the in-sync set. If it was not, it holds its own mark against the log that it is asked to follow, and raises the same alert.

The last two are heard only after the shard has taken new writes, so they raise an alert and stop nothing. A writer could also make a place up.

**What is left.** Take two runs. In one the machine stops after write 5. In the other it confirms write 6, stops, and has every folder put back to the moment after write 5. The writer never
returns, and no other copy saw write 6. Every byte that any process can then read is the same. The first must serve, and the second must not. Only telling another machine of each write between its sync and its
answer separates them, and that is what three copies do: there the same holds only if both machines of a pair go back together.

A lost log of an only copy has no fix either. It held the only bytes of the writes that no replica or backup had. The node stays out and says so.

## Test

`DiskIdentityTest.aDiskThatIsPutBackToJustAfterTheLastMarkIsNoticed`, `aWriterThatWasToldMoreRaisesAnAlertThoughTheSpoolWentBackToo`, `PutBackCopiesTest`, and
`WritesTest.aNewStreamSaysHowFarTheLastOneWasConfirmed`. `DiskIdentityTest.aSpoolThatGoesBackWithItsLogIsNotNoticedWithNoWriterToTell` and `PutBackCopiesTest.theyLeadWithoutTheWriteIfTheSpoolsWentBackToo` assert what is left, which is a [stated limit](../../docs/faults.md).

## Cost

One small write to the page cache for each commit, on every copy, with no sync. A spool disk that hangs can now hold up writes. A reply has about 20 more bytes.

## What failed

A prototype held each confirmation until the authority had committed the mark. With four shards at 10,000 writes/s on a crowded machine, the median
write went from 5.7 to 55 ms in one pair of runs, and from 12 to 20 ms in another. It was not finished: it puts a steady
stream of commits from every busy shard into the fence log, and leaves writes unanswered while the
authority is down, which a lease promises to avoid. A witness in the authority's memory would cost less, and was not tried.

A rule that a restarted copy must catch up before it votes closes nothing. When both of a pair are put back, the write may be on no disk that is left.

Uploads and HTTP callers are told no place, and a client that only reads does not tell its own.
