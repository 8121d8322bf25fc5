# Partly open: an unvalidated check refuses a row that came before it

## Found by

An independent tester of the fixes, before their release.

## How it showed

A migration inserted a child before its parent, and then added a `NOT VALID` check that the child fails. Its commit got `23514`. Before the
fix of [twin-1](twin-1-alter-after-a-pending-row.md), it got `55006`.

## Cause

The row gets its stamp by an update at the commit, which the new check binds.

## Fix

Before such a statement, each pending row whose parents are all there is settled at once. It then needs no update at the commit.

## What is still open

A row whose parent or referrer is written after the check still gets `23514`. Its owners are known only once the check binds every update
of the row. The only way left is to drop the team's check around that update, and the server refuses to alter a table while its triggers run
or wait. The migration fails whole, and works once the parent is written first.

## Test

`PendingRowsTest.anUnvalidatedCheckSparesARowThatCameBeforeIt`, which failed without the fix. `alsoIfItsParentComesAfterTheCheck` is expected to fail.
