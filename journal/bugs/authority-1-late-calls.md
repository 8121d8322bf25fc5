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

Three cases cannot be told from a new request by anything that reaches the authority: a repeat with a new key or none, after the first sending took effect
and the subject was reopened; a caller with no key that keeps its first connection open; and one whose close has not reached the node when that node first reads the request.

So the default changed. An erasure that names no generation expects the first, and one that leaves a reopened subject alone says so in its status, which
an older program already checks: 409, 207, `FAILED_PRECONDITION`, `ReopenedException` or exit code 4. The command sends the generations that it previewed, as the console does for one subject,
so an operator who sees the preview and confirms needs no flag. One kind of call is exempt, as described under Still open.

## Test

`LateCallsTest`, `RepeatedCallsTest`, `HttpApiTest` and `AuthorityClientTest.everySendingOfAChangeNamesOneCallAndOnlyTheClientRaisesItsRevision`.
The mutants `call-applies-twice` and `abandoned-call-lands` take the two guards out.

For the default, `RepeatedCallsTest` has a case for another token, a new key, an earlier ticket, a batch, gRPC, a call stuck on an open connection, and one that arrives before its close. All seven fail without the fix.
`AuthorityClientTest.aRepeatThatNamesNoGenerationFailsRatherThanEraseAReopenedSubject` and `CenotaphTest.aReopenedSubjectIsErasedOnlyAfterItsPreviewOrWhenToldTo` cover the client and the command.
`AuthorityClientTest.aLargeListIsErasedInOrderWhateverTheGenerations` now asks for `ANY_GENERATION`, with the same assertions. The mutant is `repeat-erases-the-reopened`.

## Cost

The fence group's format is 3. Each call leaves its outcome in the table for good, about ten bytes for each subject of an erasure, and costs a few
look-ups. An overtaken call costs a second commit. Speed was not measured. An HTTP caller that half-closes its connection gets a 503. Two
rotations of the signing key at the same moment now share one new key, where one was refused.

Released programs that erase a reopened subject again must name the generation or opt in, which the changelog has as an upgrade step. An exempt call takes a second commit.

## What failed

Two ways to tell a repeat from a new request were rejected on paper. A quiet time after the reopening refuses a person who asks again soon, and misses a queue that retries for days.
Counting a look-up of the first erasure as proof that its answer was heard would make reads write to the log, and an operator with the same token looks it up too.

## The last exception, and its end

In 0.3.0, a single HTTP call with no key, no generation and no earlier erasure's ticket still erased if the same token had reopened the subject. Released programs erase a second time with
exactly those requests: erase, reopen, erase. A repeat after a lost answer sends the same bytes, so no rule can serve both. In 0.4.0 [every change names one generation](../naming-a-generation.md).

The 0.2.0 client sends each generation that it is told, so the authority took its repeat for a deliberate second erasure. It is now told to upgrade.
