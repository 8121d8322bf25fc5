# Webhooks stopped for good, or left things out

Covers authority-3, authority-9, and the webhooks of known-17.

## Found by

An independent tester of the erasure core. known-17 was a caveat in the manual.

## How it showed

After a few seconds of 503 during a backlog, an endpoint got no request of any type again. An erasure that was open at `webhook add` never gave
`erasure.completed`. Nothing said that a complete erasure had turned partial.

## Cause

With 64 messages failing, the worker sent only those, and the outbox no longer offered them. A new endpoint's progress marked the completion of every
earlier request as delivered. Completion was reported once.

## Fix

An endpoint counts as down after 64 failures in a row, and is then probed with whatever is on offer, untried messages first. A new endpoint passes over only completions
that predate it. `Reversals` compares what the endpoint was told with the state, and sends the difference as `erasures.partial_again` and `erasures.complete_again`.
Progress is committed as a difference, since the whole could outgrow a command. `Retry-After` may now be a date.

## Test

`WebhookDeliveryTest` and `SenderTest`.

## Cost

Two new types of message, and new fields in the fence group's format 3. An erasure that turns partial and back between two looks gives neither message.

## What failed

The tester's script for authority-3 ends with a set-up failure, because it requires that no low id was tried while the endpoint was down, and the probe now tries one.
Without that requirement it passed three times, twice with the newest erasures failing first, as the bug needs.
