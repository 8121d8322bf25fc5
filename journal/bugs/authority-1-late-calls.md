# A call took effect twice, or after its answer

Covers authority-1 = history-1, history-3, history-4 = authority-8, and known-1.

## Found by

Independent testers of the erasure core and of recorded histories. known-1 came from this journal.

## How it showed

One authority node was paused. The caller asked the next node and got an answer, and the operator moved on. When the first node woke, it
carried out its copy: it erased a subject whose request had been cancelled, lifted a tombstone after the reopening had been refused, or
brought back a lifted hold and a store's pause.

## Cause

Each node made up its own id for a change, and read its own expected generation and revision. A woken node also took the state's
"this may be a late copy" for a wrong guess, and asked again with a newer revision. So an abandoned copy looked like a new decision.

## Fix

`CallLedger`, in the state machine, judges every operator's change.

- The outcome of a call, a refusal too, is kept under a hash of the token's name, the caller's key and the request. Other sendings only repeat it.
  The Java client sends `call_id`, and the command line and console an `Idempotency-Key`.
- Judging a call stamps its target with a new revision, and a call that has not seen the stamp does nothing. That covers a caller who gave up
  and asked again under another key, or none. An erasure is overtaken by a reopening, a cancellation or a confirmation of the holds.
- The Java client names the revision itself, and only the client raises it. For any other caller the node takes a revision and then checks that
  the connection is still open (`HangUp`, as for takers of jobs), before each submission.

Nodes no longer guess generations: with a call's id, "any generation" can be judged in the log.

Three cases cannot be told from a new request by anything that reaches the authority, and need the key or an expected generation: a repeat
with no key after the first sending took effect and the subject was reopened; a caller with no key that keeps its first connection open; and one whose
close has not reached the node when that node first reads the request.

## Test

`LateCallsTest`, `RepeatedCallsTest`, `HttpApiTest` and `AuthorityClientTest.everySendingOfAChangeNamesOneCallAndOnlyTheClientRaisesItsRevision`.
The mutants `call-applies-twice` and `abandoned-call-lands` take the two guards out.

## Cost

The fence group's format is 3. Each call leaves its outcome in the table for good, about ten bytes for each subject of an erasure, and costs a few
look-ups. An overtaken call costs a second commit. Speed was not measured. An HTTP caller that half-closes its connection gets a 503. Two
rotations of the signing key at the same moment now share one new key, where one was refused.

## Still open

The three cases under Fix lose data. `RepeatedCallsTest.aRepeatWithNoKeySparesASubjectWhoWasReopenedMeanwhile` shows the first, and is expected to fail. The other
two have no test. Refusing every erasure of a reopened subject that names no generation would close them. It was not built, because released callers erase such subjects that way.
