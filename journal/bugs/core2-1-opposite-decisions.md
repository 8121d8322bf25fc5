# An abandoned call undid the caller's next decision

Covers core2-1 and core2-3, which the fix for authority-1 left open.

## Found by

An independent tester of that fix.

## How it showed

A caller gave up on a reopening at a node that was cut off, and erased the subject at another. The reopening then landed. So did a lift after the hold was placed
again, which erased the subject, a cancellation after a new request, and a hold after its lift. A keyed retirement that had been refused took effect later.

## Cause

Opposite calls had different targets, and an erasure that changed nothing stamped none. A refusal that a route made never reached the log, so nothing
remembered it.

## Fix

Holds, lifts, cancellations and reopenings have the subject as their one target, and an erasure that makes no tombstone stamps it. A new hold also overtakes an abandoned erasure. A retirement is judged in the log,
under an id that leaves out what its node knows of replicas. A node that objects to a call, as to a hold whose expiry has passed, logs the objection as the call's outcome.

The repeat of a token's creation has [a fix of its own](core2-3-repeated-token-creation.md).

## Test

`LateCallsTest`.

## Cost

A repeated erasure writes a stamp for each subject. Once any subject has been held or reopened, an erasure from a caller who has not seen that looks up a stamp for each subject.
