# The bench excused any number of audit events for a write that met a fault, and a resend was judged again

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

Three cases were left, and are closed by one rule: a refusal that cannot be remembered is not made.

- A node that is starting cannot log a refusal, since its log may be an old one, and a record would make it look longer. It answers a sender's write with `Overloaded`, which leaves no trace.
- A shard remembers 32,768 unsettled refusals. When they are all there, it answers `Overloaded` too. Senders that have died would keep it full for ever, so one that has had no refusal for 30 s gives up its place.
  A resend of a write that was dropped so gets `Unknown`, and no second event. Only the primary's answer depends on that clock, so the copies' tables stay alike.
- The 0.2.0 client could not be told that `Unverified` was final, and named an event after the node that answered (brk9-3). It is no longer served.

## Test

`CopiesCheckerTest.oneWriteDoesNotExplainMoreRefusalsThanItHadSendings`, `WritesTest.aResendThatWillNeverBeStoredEndsWithItsFirstEvent`, `FourteenStoresTest.aRefusedWriteThatIsSentAgainHasOneEvent` and
`RefusedAgainTest`. The simulation with three copies checks that no write is told two events, with the mutant `resend-is-judged-afresh`.

## Cost

A sender's refusal waits for a sync of the log, and takes about 70 bytes there. So it hangs if the log's disk does. A write that was `Unverified` and then resent reaches the app as `Unverified`,
where it could have been accepted. The bench's history has format 3. One of format 2 is judged as before.

## What failed

The first version gave a second event to a late sending of a write that its sender had settled. Seed 183 showed it. These were rejected on paper.

- **Dropping the oldest refusal, and never answering `Overloaded`.** To drop one safely, the shard must forget all of that sender's earlier writes. In a storm, a takeover would then turn sound writes `Unknown`.
- **A bound from the write's duration.** A change of primary resends with no pause, so it would be a guess.
- **Merging events by sender and id in the audit log.** An answer from the spool is given before the log can say that it has another event, so the app would hold the id of one that was dropped.
