# After a restore, a new customer's address was refused as an erased subject's

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

`customers.address` referred to `addresses (id serial)`. Ann signed up and was erased after the backup. After the restore Bob's
address got her id, and `CE001`.

## Cause

The agent [puts back erased keys](conn-1-restore-takes-back-what-the-fence-knew.md), and the restore had rewound the sequence. The
foreign key points the other way, so Bob could not write his own row first.

## Fix

A key that the joined table takes from a sequence is not put back.

## Test

`OldBackupTest.aKeyFromTheJoinedTablesOwnSequenceIsFreeAgain`.

## Cost

One more catalogue query for each such join in a sweep's first batch. After that restore, a late write that names the old id itself
is taken as nobody's, and raises the patrol's alert.

## What failed

Moving the sequence past the erased keys is not possible from their hashes.
