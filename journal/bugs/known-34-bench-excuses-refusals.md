# The bench excused any number of audit events for a write that met a fault (fixed), and a resend is judged again (open)

## Found by

A reader of the project's history.

## How it showed

The checker passed a history in which one write, answered within 10 microseconds, had 1,000 audit events.

## Cause

The client resends by itself, each sending that the gate refuses has its own event, and the history did not say how often a write was sent.

## Fix

The client tells a `ResendListener` of each resend that follows a sending which was refused or not answered, and the bench records it. Each excuses one event of its subject, store and generation,
and only beside a fault. A replaced primary [no longer refuses anything](core2-5-woken-primary.md).

**Open:** a true primary may audit a refusal and then lose the answer. The resend gets a second event, or is accepted if the first was `Unverified`. The checker allows that one event.

## Test

`CopiesCheckerTest.oneWriteDoesNotExplainMoreRefusalsThanItHadSendings` and `WritesTest.aListenerHearsOfEachResendThatFollowsAPossibleRefusal`.
`FourteenStoresTest.aRefusedWriteThatIsSentAgainHasOneEvent` is expected to fail.

## Cost

The bench's history has format 3. One of format 2 has no count, and is judged as before.

## What failed

These were rejected on paper.

- **A bound from the write's duration.** A change of primary resends with no pause, so it would be a guess.
- **Merging events by sender and id in the audit log.** An answer names its event. One given from the spool is given before the log can say that it has another, so the app would hold the id of an event that was dropped.
  The log would have to keep each merged id as an alias, and certificates, exports and recovery to know of them. There was no time for that.
