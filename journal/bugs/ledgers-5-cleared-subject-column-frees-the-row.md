# Clearing a subject column freed the row as its user was deleted

## Found by

An independent tester of PostgreSQL.

## How it showed

One transaction cleared `user_id` and deleted the user. The rows outlived her erasure.

## Cause

Only a foreign key of that one column counted as leading to a parent.

## Fix, and what is still open

A foreign key of several columns now leads to a parent too. With no foreign key at all, the bug is open.

## What failed

The first fix also took for the parent any row whose primary key was the subject's id. An independent tester of that fix found that it deleted live rows. A customer gave up a seat in a transaction that also deleted her cart, so the seat stayed hers and went with her erasure. Another's release of a seat got `CE006`. A cart and a user look alike in the catalog, so [that guess](../alternatives/postgres-guessed-owners.patch) was taken out. The rules would have to name the parent.

## Test

`UnlinkedRowsTest.aRowKeepsItsOwnerIfTheTransactionThatClearsItsSubjectDeletesThatUser`, whose case with no key is expected to fail. `aSeatThatIsGivenUpBesideTheDeletionOfACartIsNobodys` guards against the guess.
