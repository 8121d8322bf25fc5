# A store whose clock was behind dropped an erasure's `completed` webhook

## Found by

An independent tester of the core.

## How it showed

An erasure was partial when an endpoint was added. Its store came back an hour behind and confirmed. The endpoint was never told,
and its backlog was 0.

## Cause

Whether a completion was news went by the stores' dates, which put this one before the `add`.

## Fix

The authority also keeps when it received each confirmation, by its own clock. A completion is news if either date says so.

## Test

`WebhookDeliveryTest.aStoreWhoseClockIsBehindHidesNoCompletion`, which fails without the fix.

## Cost

About 7 bytes for each range that a receipt confirms.

## What failed

The earlier fix covered an authority whose clock was behind, and only erasures that were requested after the endpoint's first round.
