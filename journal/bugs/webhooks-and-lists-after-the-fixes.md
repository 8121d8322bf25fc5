# Three small faults that the fixes of webhooks and calls had caused

## Found by

An independent tester who tried to break the fixes of the authority.

## How it showed

A request that had been held showed its own time in a list, but was filtered by its tombstone's, so `older_than_s` missed it. After
a restore of the authority, the `sequence` of `erasures.*` messages went 1, 2, 1, 2. While 32 to 64 callers kept asking to erase one
held subject, lifting the hold took 2.6 to 18 s.

## Cause

Only the displayed time had been changed. The sequence was a counter in the restored state. Each repeated erasure overtakes a lift
that is under way, which is then sent again.

## Fix

The filter uses the request's time, and a stretch of the log with such a request is never skipped as too new. The sequence is now
the last recovery's number plus the message's time in hundredths of a second, and at least one more than the last. Each recovery leaps by 2^40, which outweighs a clock that is three centuries behind. The slow lift has [its own page](brk1-4-erasures-starve-a-lift.md).

## Test

`IntentTimesTest.aRequestThatWasHeldIsNotLeftOutOfAnEarlierSpan` and `ReversalsTest`. Its case of a slow clock now applies a recovery to the restored state, as every restore does, and fails if the time alone counts.

## Cost

A list by age reads more of the log where requests were held. The sequence is only as sound as the recoveries' numbers: one that finds no store, disk or backup that knows of the recovery before it outranks that one by the clock alone.

## What failed

Letting the counter leap at a recovery was dropped, because every lower number counts as a message that is owed.
The time alone, which was the first fix, went back after a restore on a slow clock. The recovery's number plus a counter was rejected on paper, since put-back disks take the counter back before any recovery.
