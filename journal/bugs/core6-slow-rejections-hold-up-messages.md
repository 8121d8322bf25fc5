# Retries that were slow to fail kept new webhook messages waiting

## Found by

An independent tester of the core.

## How it showed

An endpoint took 10 s to answer 500 for 300 subjects. Another subject's `completed` had not been tried after 60 s.

## Cause

A round sent all of its up to 256 retries, 16 at a time, before it looked for new messages.

## Fix

A round begins no retry after its first second. What is left waits in order for the next rounds, each of which sends new messages
first.

## Test

`WebhookDeliveryTest.norDoRetriesThatAreSlowToFail`, which fails without the fix.

## Cost

None seen. A new message can still wait for the 16 requests in flight, and for the first attempts of earlier ones.

## What failed

Dropping the rest of the round and choosing afresh would always begin with the highest numbers, and starve the others. It was not
built.
