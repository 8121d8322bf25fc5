# Renaming a key column ended the refusal of its skipped keys

## Found by

A tester of PostgreSQL's failovers, by reading.

## How it showed

An insert under a skipped key was accepted after the rename.

## Cause

`cenotaph.skipped_key` knew the column only by name.

## Fix

It also records the sequence, by which the agent corrects the name at its next look.

## Cost

One more statement for each sequence at each look. Up to a second can pass between the attach and that look.

## Test

`FailoverTest.aSkippedKeyStaysRefusedOnceItsColumnIsRenamed` failed without the fix.
