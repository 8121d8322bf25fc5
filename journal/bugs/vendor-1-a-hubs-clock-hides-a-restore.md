# vendor-1: a hub's slow clock hid the directory's restore

## Found by

An independent tester of the fix of helm-1.

## How it showed

With the hub's clock ten minutes slow, a restored directory let an erasure settle without its vendor. With it an hour fast, a later erasure stalled.

## Cause

The restore was dated by the hub, and the request by the authority.

## Fix

The authority dates both. Two members' clocks can still differ, which is part of what stays open of helm-1. An order of commands would end that, but a request does not record its place among them.

## Cost

None.

## Test

`TestimonyTest.alsoIfItsHubsClockIsSlow`, which was seen to fail without the fix.
