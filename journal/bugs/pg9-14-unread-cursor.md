# An unread cursor showed an erased owner's shared row

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

A `READ COMMITTED` cursor was declared before an erasure, and first read after it was complete. It gave the shared row whole.

## Cause

`SharedRowGuard` took every snapshot at that level for a fresh one.

## Fix

A snapshot that lacks a fence counts as an old one if the session has a cursor from an earlier statement. The fetch gets `40001`.

## Test

`SharedRowGuardTest.norIsACursorThatWasDeclaredBeforeIt`, which failed before the fix. The tester's script passes unchanged.

## Cost

In a session with an open cursor, a statement that begins just as the fence is installed can get `40001` from that subject's shared rows.

## What failed

Nothing.
