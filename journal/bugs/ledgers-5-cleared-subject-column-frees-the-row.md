# Clearing a subject column freed the row as its user was deleted

## Found by

An independent tester of PostgreSQL.

## How it showed

One transaction cleared `user_id` and deleted the user. The rows outlived her erasure.

## Cause

Only a foreign key of that one column counted as leading to a parent.

## Fix

With no such key, the parent is the row whose primary key is the subject's id, or that a wider key leads to. The first version refused to clear the link of any subject with no such row, which an older test showed to refuse guests. It now does so only in a transaction that has written to that table.

## Cost

Only what the fix says.

## Test

`UnlinkedRowsTest.aRowKeepsItsOwnerIfTheTransactionThatClearsItsSubjectDeletesThatUser`
