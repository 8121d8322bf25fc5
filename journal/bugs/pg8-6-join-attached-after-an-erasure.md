# A join that was attached after an erasure let stale writes in

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

Ann was erased and reopened. A table then moved from `subject` to `via`, as the alert for a `SET NULL` key asks. A job of her first generation inserted her old order, and the app read it.

## Cause

A joined write had to state its generation only under a key that a sweep had recorded. Her sweep ran before the join existed.

## Fix

A join to the subject's id has the same key in every generation, so a write through it now always states a reopened subject's generation. A second tester showed two more cases: the id of a subject who is
still erased, and an id that is reached through two joins. The id is now followed through any chain, and a row that joins nothing is judged as a write for that id.

Left open in 0.3.0: another key that she had before and has again, such as an address. Her old row was deleted before anything joined that column, so nothing is left that tells a reused key from a new one. So is the id of an erased subject in a subscriber's row, if its table has other links or is joined.

## Test

`LateJoinsTest`, whose last case is expected to fail.

## Cost

A write that joins a reopened subject by id needs `cenotaph.carry`, or an earlier write of her own row, even if this database had no row of hers before.

## What failed

The first version changed only the slow path of the judge, which this write never reached. Two ways to close the rest were rejected on paper. Demanding a generation under every key would refuse, for good, the ordinary writes of apps that give a returning customer new keys. Hashing every column of every swept row, in case it is joined one day, would keep a trace of all erased data.

## Ended in 0.4.0

A key that leads nowhere is refused, and a reopened subject's reused key needs `cenotaph.carry`. The sections above describe the connector
before [owners were stored on the row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `LateWritesTest.andOnceSheIsBackUnderTheSameKeys`.
