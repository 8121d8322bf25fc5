# The upgrade's attach deadlocked with retrying apps

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

With eight connections retrying against the closed database, eight of eight attaches timed out, and apps got `40P01`.

## Cause

The upgrade locked `cenotaph.state`, and later `cenotaph.secret`. A refused insert holds `secret` and waits, through a second
connection, for `state`. The server cannot see that cycle.

## Fix

An upgrade first locks the apps' tables, so no statement of theirs is under way when it takes its own. A lock that does not come
soon lets go of the others, and is first in the next try.

## Test

`UpgradeTest.itHoldsNoneOfItsOwnTablesWhileItWaitsForAnApps`.

## Cost

The tables are locked for the whole upgrade, during which the database is closed anyway.

## What failed

No fixed order suits every app: an insert locks the child and then the parent, and a delete the other way round.
