# A write that reused an idempotency key got 200 and was not stored

## Found by

The developers, who had written it into the manual as a limit.

## How it showed

A second write with a known key and another row or value was accepted, and the row kept the first value.

## Cause

The shard kept a hash of the key alone.

## Fix

The low 64 bits of the hash are now those of a SHA-256 over the key, the row and the whole value. The same high half with another low half is
a reused key, and is turned away as invalid. A record has the same layout as before.

Keys that 0.2.0 stored cannot be compared, and match any write until they age out. Turning those away would have failed true
repeats across the upgrade.

## Test

`ResentWritesTest.aKeyThatWasGivenToAnotherWriteIsTurnedAwayEvenAfterARestart` and `anotherValueOfTheSameSizeAndChecksumIsNoRepeat`, and `RepeatsTest` for old keys.

## Cost

A SHA-256 of each keyed value, on the thread that received it, and a second reading of a keyed upload's file; not measured. Writes with no key pay nothing. Two
different keys share a high half about once in 10^14 writes, and the second is then refused, not lost.

## What failed

The first fix covered the value by its size and CRC-32C. An independent tester of the core got 200 for another value, since all values of one size that end in their own CRC have the same one.
