# Rows that a foreign key had cleared were forgotten with the key, or never noticed (pg8-1 and pg8-2)

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

1. `ON DELETE SET NULL` cleared a subject column, which is a fault. The team gave the key another action, as the alert said. The fault ended, Ann's erasure completed, and the app read her order.
2. Such a key on a join column led to another table than the join did. No column was added and no fault raised, with the same result.

## Cause

The fault came from the present catalogue alone. And three queries each had their own idea of a key that sets null, two of which looked only at keys that back the join.

## Fix

One query, `nulled-columns.sql`, names the nullable columns that any key can clear. `ClearedRows` notes each subject or join column among them whose owner is not kept. The note is a fault until an attach finds no such row, or the table is accepted. That also covers a join whose key is dropped before the attach.

## Test

`NulledJoinsTest.evenOnceTheKeyHasGone` and `aKeyThatLeadsToAnotherTableThanTheJoinCountsToo`, and the tester's two scripts.

## Cost

One more catalogue query at each survey, and one more table in the schema. A key that is added and dropped again while no agent runs is not seen. Its rows are then like those that an app sets to null: nobody's, with the patrol's alert. That is open, as is [a dropped `SET DEFAULT` key](pg8-12-set-default-hands-rows-on.md), and `theRowsOfAKeyThatHasGoneUnnotedAreAFault` is expected to fail.

## What failed

Reusing the list of tables with rows left behind would have made attach search every join of the table, and blame old orphans on the key.

The first version missed `ON UPDATE CASCADE` from a parent's column that can be null, as a second tester showed (brk11-3, `aRowKeepsItsOwnerWhenAKeyCascadesANull`). Such a key now counts too.

## Ended in 0.4.0

`SET NULL` leaves the stamp, and `SET DEFAULT` is refused with `CE006`. The sections above describe the connector before [owners were stored
on the row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `LostParentsTest.evenIfTheKeyCameAndWentWhileNoAgentLooked` and `LostParentsTest.aKeyCannotHandRowsToAPlaceholder`.
