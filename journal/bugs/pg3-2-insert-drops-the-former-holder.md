# An insert ended the claim of a former holder whose rows were only out of sight

## Found by

An independent tester of the PostgreSQL connector, in the fixes of [known-2](known-2-rows-that-lost-their-parent.md) and
[conn2-6](conn2-6-former-holders.md).

## How it showed

Ann had changed her address. One transaction then deleted her mails and inserted them again, or a second insert came while a first
was uncommitted. Her erasure was complete without them.

## Cause

The fix of conn2-6 ended a claim whenever an inserting statement saw no row under the key.

## Fix

The claim stays if the transaction has deleted from or truncated a joined table, which a statement trigger notes. For ten minutes
after the leaving it also stays while another transaction is writing those tables, or the snapshot may be old.

## Test

`FormerHoldersTest.rowsThatOneTransactionReplacesStayTheirs` and `soDoesOneThatWasBeingWrittenAsAnotherCame`.

## Cost

In those cases a row under a key that nobody holds counts as its last holder's, until someone takes the key. One trigger call for
each `DELETE` statement on a joined table.

## What failed

A row trigger would say exactly which keys lost rows, but makes every delete, and every sweep, lock each row first. A transaction's
start time is hidden from other roles, so the agent cannot ask which writers are older than the leaving.

## Still open

The false owner under Cost, whose erasure deletes a row that is not theirs. `OpenKeyBugsTest.aRowUnderAKeyThatIsNobodysOutlastsItsLastHolder` is expected to fail, beside
another writer and after a delete. Nothing was tried beyond the two designs above. Ending the claim sooner brings the first bug back.
