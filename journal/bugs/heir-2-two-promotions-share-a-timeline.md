# Two promotions to the same timeline number counted as one history

## Found by

A tester of PostgreSQL's failovers, by reading.

## How it showed

It was not run on the old code. By reading, the agent skipped no key after the second promotion, and could go from one such server to the other.

## Cause

A history was known by its timeline number.

## Fix

Terms and runs have replaced that. See [keys-6](keys-6-agent-missed-the-failover.md) and [keys-9](keys-9-crash-gives-keys-out-again.md). Of two primaries with one timeline, agents and commands choose that with the later term.

## Cost

See there.

## Test

`FailoverTest.ofTwoServersWithTheSameTimelineTheAgentKeepsToTheOneThatWasServed` and `aSecondPromotionToTheSameTimelineSkipsTheKeysOfTheFirst`.

The first was seen to fail when the term broke no tie. The second passed when the timeline's number decided, because the second server's sequence was also behind what the agent had seen.
It now advances that sequence first, and was seen to fail.
