# Open: an unvalidated check refuses a row that came before it

## Found by

An independent tester of the fixes, before their release.

## How it showed

A migration inserted a child before its parent, and then added a `NOT VALID` check that the child fails. Its commit got `23514`. Before the
fix of [twin-1](twin-1-alter-after-a-pending-row.md), it got `55006`.

## Cause

The row gets its stamp by an update at the commit, which the new check binds.

## Fix

It is open. `SET CONSTRAINTS ALL IMMEDIATE` before the check avoids it. What is left to try is to settle, before the statement, each pending
row whose parent is there already.

## Test

`PendingRowsTest.anUnvalidatedCheckSparesARowThatCameBeforeIt`, which is expected to fail
