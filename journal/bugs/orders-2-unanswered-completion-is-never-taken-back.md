# An endpoint went on believing in a completion that had been taken back

## Who found it

An independent tester of requests suspected it from the code. The test below then showed it.

## What was seen

An endpoint received `erasure.completed`, and its gateway answered 504. A store was then added, so the erasure was partial again. No `erasures.partial_again` came in 50 s.

## Cause

Only erasures whose completion the endpoint was known to have accepted were searched for reversals. A lost answer, or the death of the leader, left no such record. By reading, a retry that was already queued could also deliver a completion after the message that took it back.

## Fix

The leader commits each completion as offered before it sends it, and reversals cover those too. A new reversal drops the queued retries, which are then chosen again. The first part needs feature level 5.

## Cost

A round that sends new completions makes one more Raft command. An endpoint that was down can hear that an erasure is partial again without having heard that it was complete.

## What failed

Treating every erasure that was ever complete as told needs no new field. It would send reversals for a whole backlog that the endpoint has never seen, so it was not built.

## Test

`WebhookDeliveryTest.soDoesOneWhoseAnswerToTheCompletionWasLost`. No test covers the queued retry.
