# A replica's clock step showed erased rows

## Found by

An independent tester of PostgreSQL.

## How it showed

A replica had stopped replaying and was closed. Its clock was stepped back, and it served again. This was the known limit L10.

## Cause

An ended lease was compared with the time of day, and a replica can record nothing.

## Fix

The agent holds an advisory lock on the replica until the lease ends, and the replica serves only meanwhile.

## Cost

See [the rule for servers that lag](../postgres-servers-that-lag.md).

## Test

`StandbysTest.oneWhoseClockIsSteppedBackStaysClosedUntilItHasReplayedAnErasure`
