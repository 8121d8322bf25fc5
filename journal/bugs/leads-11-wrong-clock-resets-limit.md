# One wrong clock reset the hourly limit

## Found by

An independent tester who ran leads that had only been read.

## How it showed

Under a limit of 10, one token erased 80 subjects within seconds.

## Cause

Each call kept only the counts within an hour of its own node's clock.

## Fix

Counts go by the [majority's time](leads-10-slow-clock-skips-grace.md). One is made at the late end of the span and expires by the early end. One that lies in the future is moved to the present, and is not dropped.

## Cost

It applies from feature level 5, so that a log of 0.4.0 replays as it did.

## Test

`BrakeClocksTest.oneClockThatLeapsDoesNotRenewTheHourlyLimit`
