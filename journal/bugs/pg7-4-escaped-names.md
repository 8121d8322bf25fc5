# Escaped names: an old fence did not hold, and a stored id can look like one

## Found by

An independent tester who tried to break the fix of known-30.

## How it showed

1. On 0.2.0 an operator erased `invalid:zo%C3%AB`. After the upgrade a late write for that subject was accepted.

2. A stored id was literally `invalid:a+b`. Its erasure left its row, and deleted that of `a b`.

## Cause

The old fence was installed under the escaped text. In the second case two stored ids have one name.

## Fix

`attach` rewrites such fences under the stored id. If that id has rows, the old erasure may have meant another subject, so `attach` refuses and
gives the statement that confirms it.

Escaped names are reserved, so that each means one subject. The judge refuses a write of one, and `attach` refuses a new or upgraded table that
holds one. A row can still come with a partition or a subscription, or between that reading and the locks. The patrol then raises an alert, and a sweep of
that name deletes nothing and stays partial until the id is changed. Its fence does hide the rows of the id that the name stands for.

## Test

In `InvalidIdsTest`: `aFenceThatAnEarlierReleaseInstalledUnderTheEscapedNameHoldsAfterAttach`, `suchAFenceTakesNoRowsUntilAnAdministratorSaysSo`,
`noRoleCanStoreAnEscapedName`, `aTableThatHoldsOneIsAttachedOnceItIsChanged` and `oneThatCameAroundTheFenceStopsTheSweepOfItsName`. `norDoesItsFenceHideTheIdThatTheNameStandsFor` is expected to fail.

## Cost

Each attach reads the fence table once more. A table with a text subject is read whole when it is first attached or upgraded, before any lock unless
`--after` is used. Each write compares a prefix. Ids such as `invalid:a+b` were valid, and must be changed before the upgrade.

## What failed

Two designs were dropped before any code. Escaping such ids again gives them a name, but a request for the plain id still hides the other subject.
Letting the rows decide what a name means changes the answer after a restore, and from one database to the next.

## Ended in 0.4.0

A `CHECK` constraint refuses such ids, and it binds partitions and subscribers too. The sections above describe the connector before [owners
were stored on the row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `InvalidIdsTest.norCanOneComeAroundTheFenceOrWithAPartition`.
