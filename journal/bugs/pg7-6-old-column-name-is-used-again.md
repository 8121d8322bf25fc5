# A renamed column lost its recorded keys when its old name was joined again

## Found by

An independent tester who tried to break the fix for renamed columns.

## How it showed

`email` became `login`, and a later migration added and joined a new `email`. A late mail to an erased subject was accepted, and
another erasure completed without the mail to a former address.

## Cause

Keys are hashed under their column's name. The record that `email` had become `login` was dropped once `email` was joined again.

## Fix

`attach` refuses that, and asks for another name for the new column. Nothing has changed by then.

## Test

`RenamedColumnsTest.aJoinedColumnsFormerNameIsNotGivenToAnother`.

## Cost

A joined column's former name cannot be joined again while that column exists.

## What failed

Filing each column's keys under a name of its own would need no refusal, but changes how every key is recorded. It was not built.
