# After a change of subject id, rows under former keys outlasted the erasure

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

A customer moved house, and the app then changed her id. Her export lacked the old address, and the app read it after her complete erasure.

## Cause

`cenotaph.former` kept the old id.

## Fix

When an update changes the id of an account, which is a row with a unique subject column, the former keys that came through its table go to the new id (`DeletedAccounts.afterUpdate`). They stay if the old id has another account or a row that others join, since that subject may only have handed a row on ([brk14-4](brk14-4-handed-row-gives-away-keys.md)).

## Test

`StrandedKeysTest.itFollowsHerAccountToANewId`, which failed before, and `butNotARowThatSheHandsToSomeoneElse`.

## Cost

Such an update looks up the old id in each of those tables.

## What failed

Following every change of a subject column was rejected on paper. A guest's cart that passes to Bob would have given him all her former rows.

## What was left open in 0.3.0

The keys stay with the old id if no index makes the column unique, and `itFollowsAnIdThatNoIndexMakesUnique` is expected to fail. By reading, they also stay if nothing joins the last account to change, or the update moves it to another partition.

## Ended in 0.4.0

An id changes only through `cenotaph.rename`, which changes every stamp. The sections above describe the connector before [owners were
stored on the row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `ChangedIdsTest.aRenameTakesEveryRowAlong`.
