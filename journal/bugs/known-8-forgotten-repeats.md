# A repeat is stored again once the shard has forgotten it (open)

## Found by

The developers, who had written it into the manual as a limit.

## How it showed

In tests of the table with small bounds: a key is new again after enough other keys, and so is an original that arrives after its resend once its sender has been dropped. Neither was run on real processes.

## Cause

Both tables are bounded by count and held in memory. A key has no age, and a first sending is never doubted.

## Fix

None. There was no time to build one.

## Test

`StoredWritesTest.aKeyIsNotNewHoweverManyOthersCameJustAfterIt` and `anOriginalThatComesAfterItsResendIsNotNewThoughItsSenderIsForgotten` are expected to fail.

## Cost

None.

## What failed

These were rejected on paper.

- **Answering "unknown" for a key.** A forgotten key looks like a new one, so every keyed write would get it. Keys need a table on disk, kept for a stated time, that snapshots, rebuilds and purges cover.
- **Doubting first sendings.** Every client that had been idle would get an unknown outcome for a fresh write. The client must first learn to take a new sender id when told that it was forgotten.
- **Dropping senders that never resent first.** It only moves the bound.
