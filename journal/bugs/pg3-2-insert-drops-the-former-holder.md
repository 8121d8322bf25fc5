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

The claim stays if the key's rows are only out of sight (`VacantKeys`). Writers already announce their keys for the sweeps, so the judge asks whether another open transaction has announced this one. A delete, or an update
of the key, also announces that it took a row away, and the judge looks for that among its own transaction's announcements. An old snapshot asks over the second connection whether the key has rows.

The claim is voided by a row in `cenotaph.retaken`, so two writers under one key take no lock of each other's. Each announces that it found the key empty, and gives the other up to 500 ms to do the same.

## Test

`FormerHoldersTest.rowsThatOneTransactionReplacesStayTheirs` and `soDoesOneThatWasBeingWrittenAsAnotherCame`. `VacantKeysTest` has both mistakes, and ten of its cases failed with the first fix.
So did `OpenKeyBugsTest.aRowUnderAKeyThatIsNobodysOutlastsItsLastHolder`.

## Cost

Each delete of a joined row makes one more announcement for each join, so a transaction uses up its 32 locks after 16 deleted keys. A truncation looks up each key that has been left. Above `READ COMMITTED`,
the first row under a left key opens the second connection. None of this was measured.

## What failed

The first fix kept the claim after any delete, and for ten minutes beside any writer of the table or in any old snapshot. On a busy table a stranger's row was then exported and erased as the former holder's. It also lost the
claim when a transaction moved the key's rows aside and back.

The second fix at first did not wait. Under a load of eight writers on the same keys, one often took another for the holder's just before that one found the key empty, and the erasure deleted 14,383 of 38,280 guests' rows.
With the wait it deleted none of 38,415 (`andWhenSeveralComeAtOnce`).

A `BEFORE DELETE` trigger would have made every delete, and every sweep, lock each row first. The condition of an `AFTER` trigger runs as soon as the row is gone, and locks nothing.

## What was left open in 0.3.0

The row still counts as the former holder's in three cases, which the last two tests of `VacantKeysTest` mark as expected to fail.

- A transaction that was writing under that very key rolls back over 500 ms later, or stalls that long in its own judge. Waiting for its end could deadlock with no error.
- Its transaction has truncated the table, and the holder left in that transaction or since the truncation. Only reading the whole table would say which keys had rows.
- Its transaction is above `READ COMMITTED` and has locked the whole table, which the second connection then cannot read.

## Ended in 0.4.0

A row has the owner that its key led to when it was written, so there are no former holders. A row under a key that is nobody's is refused.
The sections above describe the connector before [owners were stored on the row](../postgres-stamps.md), and some of their tests have been
[replaced](../postgres-tests.md).

Tests: `ReusedKeysTest.aRowUnderAKeyThatIsNobodysIsRefusedUnlessItsWriterSaysSo` and `ReusedKeysTest.aWriteThatIsRolledBackLeavesNoClaimOnTheKey`.
