# Renaming an enum's value showed erased rows

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

An enum was part of a join key. After `ALTER TYPE ... RENAME VALUE`, the app read an erased subject's kept row, and a late write was stored.

## Cause

Keys are hashed by their texts, and nothing watched the labels.

## Fix

The labels of enums in keys are noted. Once any key is recorded, an event trigger refuses to rename one, and names the ways on (`enum-labels.sql`). With no event trigger, the rename is a fault until it is undone.

## Test

`RefiledKeysTest.anEnumsValueCanBeRenamedOnlyUntilKeysAreRecorded` and `withNoEventTriggerTheRenameIsAFaultUntilItIsUndone`.

## Cost

Two more event triggers. A team adds a value and updates its rows, in place of a rename.

## What failed

The first version noted the new label of an unwatched rename, so renaming it back was a fault too. Hashing by oid was rejected on paper, since a dump changes it.

## What was left open in 0.3.0

With no event trigger, the kept rows show while the fault stands. The second test marks that as expected to fail.

## Ended in 0.4.0

No key is recorded, so a label means nothing to the fence. The sections above describe the connector before [owners were stored on the
row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `ReusedKeysTest.norDoesANewNameForAValueOfAnEnum`.
