# A late save put back a mention by a join

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

Bob's profile was loaded before Ann's erasure and saved after it. Her e-mail address was back for good.

## Cause

A mention whose key led nowhere was taken for a stranger's.

## Fix

The sweep records whose the key was, and the write is refused in that name. See [open-25](open-25-late-writes-name-nobody.md). The
mention's own row supplies the key if its subject had given it up.

## Cost

A key that 0.4.0 swept is not on record, and a mention that was put back then looks like a stranger's.

## What else was considered

Refusing every mention that leads nowhere would refuse an invitation to someone who is no customer yet.

## Test

`SweptKeysTest.aLateSavePutsNoMentionBack`
