# The bench excused any number of audit events for a write that met a fault (fixed), and a resend was judged again (narrowed)

## Found by

A reader of the project's history.

## How it showed

The checker passed a history in which one write, answered within 10 microseconds, had 1,000 audit events.

## Cause

The client resends by itself, each sending that the gate refuses has its own event, and the history did not say how often a write was sent.

## Fix

The client tells a `ResendListener` of each resend that follows a sending which was refused or not answered, and the bench records it. Each excuses one event of its subject, store and generation,
and only beside a fault. A replaced primary [no longer refuses anything](core2-5-woken-primary.md).

That left a true primary that audits a refusal and loses the answer. Now the gate gives the event its id first, and the shard commits it to its log, with the sender and id but no subject
(`LoggedRefusals`). Only then is it audited. A resend, to any copy or after a restart, ships the same event, which the audit log keeps once. If no sending is stored the answer says so, and
the client takes `Unverified` as final. A stored write's resend is turned away rather than called unverified, and a late sending of a settled write gets no event.
The checker now excuses a resend's event only if it is `Unverified`.

**Open:**

- A node that is starting cannot log a refusal, since its log may be an old one, and a record would make it look longer.
- The 0.2.0 client would resend a repeated `Unverified` until its deadline, and then report `Unknown`. Its write is accepted instead.
- The 0.2.0 client names an event after the node that answered. When a new primary answers a resend with the old one's event, the boot id and sequence are right and the node is wrong (brk9-3, found by an independent tester).
  That client reads no field that could say so. A new event would be a second one, and turning the resend away would make a definite refusal `Unknown`, so neither was built.
- A shard remembers 32,768 unsettled refusals.

## Test

`CopiesCheckerTest.oneWriteDoesNotExplainMoreRefusalsThanItHadSendings`, `WritesTest.aResendThatWillNeverBeStoredEndsWithItsFirstEvent`, `FourteenStoresTest.aRefusedWriteThatIsSentAgainHasOneEvent` and
`RefusedAgainTest`, whose last four are expected to fail. The simulation with three copies checks that no write is told two events, with the mutant `resend-is-judged-afresh`.

## Cost

A sender's refusal waits for a sync of the log, and takes about 70 bytes there. So it hangs if the log's disk does. A write that was `Unverified` and then resent reaches the app as `Unverified`,
where it could have been accepted. The bench's history has format 3. One of format 2 is judged as before.

## What failed

The first version gave a second event to a late sending of a write that its sender had settled. Seed 183 showed it. These were rejected on paper.

- **A bound from the write's duration.** A change of primary resends with no pause, so it would be a guess.
- **Merging events by sender and id in the audit log.** An answer from the spool is given before the log can say that it has another event, so the app would hold the id of one that was dropped.
