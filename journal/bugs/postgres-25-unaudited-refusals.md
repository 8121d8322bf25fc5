# Two kinds of refused write had no audit event

## Found by

An independent tester of the PostgreSQL connector. This covers postgres-25 and 28.

## How it showed

- postgres-25: at the connection limit, 20 stale writes got `CE003` and no event.
- postgres-28: an upsert that met a hidden row got `42501` and no event.

## Cause

A refusal could outlast its rollback only through a second connection. An upsert's check of the existing row comes before any trigger.

## Fix

With no second connection, the writer passes the refusal to the agent through sequences, and waits until it is taken. A policy for updates, checked
before the fence's own, refuses a dead row that an upsert has locked.

## Test

`StaleWritersTest.aRefusalNeedsNoSecondConnection` and `anUpsertThatMeetsAHiddenRowIsAudited`.

## Cost

Such refusals go one at a time. An upsert that updates works out its row's owner once more. One whose row another transaction has also locked still
gets `42501`.

## What failed

`FenceTest.aRefusalThatCannotBeRecordedIsNotCalledOne` broke the link and expected `CE003`. That refusal is now recorded, so the test also stops the
agent, and tries a subject who has no fence.
