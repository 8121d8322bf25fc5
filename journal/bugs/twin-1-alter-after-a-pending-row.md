# A migration could not alter a table into which it had put a pending row

## Found by

The check that runs migrations on an attached database and on a plain twin.

## How it showed

One transaction inserted a home, then the user who points at it, and then altered the homes. It got `55006`.

## Cause

A row that has no owner yet is settled by deferred triggers, and the server changes no table for which a trigger waits.

## Fix

Before such a statement, the event trigger has those triggers fire and do nothing but note their table in `cenotaph.postponed`.
That row's own deferred trigger queues them again at the commit.

## Cost

Each pending row of such a transaction is written once more. A deferred foreign key may then refuse a late row before the fence
does, with no audit event. `TRUNCATE` and `CLUSTER` fire no event trigger, so they still need `SET CONSTRAINTS ALL IMMEDIATE` first.

## What else was considered

Settling the rows before the statement would refuse one whose owner comes later in the transaction.

## Test

`PendingRowsTest`
