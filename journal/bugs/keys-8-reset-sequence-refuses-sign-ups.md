# A sequence that was reset after a switchover had every key refused

## Found by

An independent tester of the failover fixes, before their release.

## How it showed

After Django's `loaddata`, 100 of 100 sign-ups got `CE004`.

## Cause

The reset put the sequence inside the range that the fix of [wal-5](wal-5-key-fetched-while-closed.md) refuses.

## Fix

At each look, the agent takes such a sequence to the range's end.

## Cost

Inserts are refused until that look, which comes about once a second.

## Test

`FailoverTest.aSequenceThatIsSetBackAmongTheSkippedKeysIsAdvancedAgain`
