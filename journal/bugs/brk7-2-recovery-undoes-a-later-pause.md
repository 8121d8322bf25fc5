# A recovery resumed a store that the operator had just paused

## Found by

An independent tester who tried to break the fix of recovery-limits, which caused it.

## How it showed

A lost history had paused and resumed a store. On disks that were put back the operator paused it, and the recovery resumed it.

## Cause

It compared the versions of the store's directives, which each history counts for itself.

## Fix

The directives say when the pause and the limit last changed, and the recovery compares those times.

## Test

`SurvivingOrdersTest.norDoesOneThatHeardOfMoreOrdersInALostHistory`.

## Cost

Two fields in the directives.

## What failed

Nothing.
