# Rejected messages still stopped a webhook, and so did one 410

## Found by

An independent tester who tried to break the fixes of webhooks, another who tested leases, and a caveat in the manual.

## How it showed

An endpoint that answered 404 for 600 subjects got no later message in 45 s. One 410 silenced an endpoint until its node restarted.
While a lease holder was frozen, `erasure.acknowledged` was dated 12 s before the acknowledgement.

## Cause

Each round offered the lowest 256 messages that were due, and retries filled them. A 410 ended the worker. The message took its time
from the request.

## Fix

`Retries` gives untried messages and retries a share each, and probes take turns over both. After a 410 the endpoint is [still probed](../webhooks.md#an-endpoint-that-is-gone).
The two messages of an erasure are dated no earlier than its certificate's `acknowledged_at`.

## Test

`RetriesTest`, and three cases of `WebhookDeliveryTest`, beginning with `aLongRunOfRejectedMessagesHoldsUpNoLaterOne`.

## Cost

An endpoint that is gone for good is probed until it is removed from the file.

## What failed

The first fix sent untried messages first, but only among those that the round had been offered.
