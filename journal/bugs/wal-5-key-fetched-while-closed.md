# A key that an app fetched while the promoted database was closed was a lost key

## Found by

An independent tester of PostgreSQL failovers.

## How it showed

An ORM called `nextval`, and retried its insert until the database opened. Ann's late shipment became Bob's.

## Cause

A sequence needs no lease, and the fence did not know which keys the agent had skipped.

## Fix

The agent records the range from the table's highest key to the last skipped one, in `cenotaph.skipped_key`. An app's insert in that range gets `CE004`.

## Cost

Each insert into a table with an integer subject column or joined key has one more look-up, which was not measured. After a failover, an app that fetches keys in blocks has its inserts refused until its block is used up.

## Test

`FailoverTest.aKeyThatWasFetchedWhileTheDatabaseWasClosedIsRefused`. The tester's script retries the same key until it is taken, so its set-up can no longer finish.
