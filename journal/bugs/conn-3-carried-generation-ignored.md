# A transaction that carried an old generation could change new rows

## Found by

An independent tester of the connectors. Only the find's headline survived, so the case below is a reconstruction.

## How it showed

After `cenotaph.carry('ann', 1)`, a delete removed reopened Ann's new rows. Inserts and updates of joined rows under her new key were accepted too.

## Cause

The carried generation was consulted only where a write would otherwise have been refused, and deletes were not judged.

## Fix

While a transaction carries any generation, a trigger checks each row that it changes against the row's live owners.

## Test

`StaleWritersTest.aTransactionThatStatesAnOldGenerationChangesNoNewRow`.

## Cost

Every write tests one more setting. With the round's other changes to the write path, `examples/postgres/bench` gave 1.21 times the CPU of 0.2.0 for a one-row
insert, 1.16 times for an update and 1.08 times for 100 rows, on a busy machine.

## What failed

Refusing in `carry` itself was dropped on paper: it would fail readers, and miss an erasure that comes later in the transaction.
