# One node's wrong clock decided too much

Covers known-13, core-2, core-3 and core-5.

## Found by

An independent tester of the core. known-13 was a caveat in the manual.

## How it showed

A clock that was stepped back dropped webhooks, or stalled their retries. One entry with a wrong time hid others from the lists by age. A leader
whose clock jumped forward ended a hold, and so started an erasure.

## Cause

The outbox compared each event's time with the endpoint's start, and retries waited for a time of day. The catalog bisected the fence log by time,
which assumes that times rise. Expiry read only the leader's clock.

## Fix

- The leader asks its peers for the time, and expires holds at a time that a majority's clocks have reached (`Clocks`).
- An endpoint's first saved progress records how long each feed was. Only what is within that can predate the endpoint. Retries wait on the monotonic clock.
- `IntentTimes` keeps the earliest and latest time of each 1,024 entries, and leaves out only stretches that cannot match.

## Test

`HoldExpiryTest`, `IntentTimesTest` and `WebhookDeliveryTest.aClockThatIsBehindTheEndpointsStartDropsNothingNew`. No test steps a running
process's clock, so core-3 was fixed by reading alone.

## Cost

A slow clock on the leader, or on a majority, delays an expiry. The first lists by age after a start read more of the log. A cluster with one authority node has one clock.
