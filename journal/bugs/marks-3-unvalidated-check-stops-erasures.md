# An unvalidated constraint stopped every erasure

## Found by

An independent tester of the fixes for 0.5.0. No release has it.

## How it showed

A `CHECK ... NOT VALID`, which one old row broke, made the rules a fault.

## Cause

`BlankCheck` blamed the `blank` for any sample row that broke any constraint, and now runs after each migration.

## Fix

It passes over an unvalidated constraint that has no blanked column.

## Test

`DriftTest.anUnvalidatedCheckOfAnotherColumnIsHarmless`.
