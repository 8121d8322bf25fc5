# A stale job wrote for a reopened subject by mentioning them first

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

A job that carried nothing inserted Bob's notification about Ann, and then Ann's own old row. That was stored at generation 3.

## Cause

The fence filled in the present generation for the mention, and then noted it as carried.

## Fix

A mention notes nothing. The same guess let a late save put back a mention's `owned` columns, so a mention with such a value now
needs the generation.

## Cost

An app that writes a reopened subject's `owned` columns in someone else's row must call `carry`.

## Test

`DeadGenerationsTest.aMentionOfAReopenedSubjectStatesNoGeneration`
