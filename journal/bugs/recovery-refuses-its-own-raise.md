# A recovery refused its own raise to three copies

## Found by

An independent check of operators' procedures in sequence.

## How it showed

A backup from before both a split and a raise could not be restored: "one is being split".

## Cause

The recovery repeated the split, and then sent the raise as an operator would.

## Fix

The copies are a `Finding`, which no split or move bars.

## Cost

None.

## What failed

Repeating the raise first is not enough for a backup that was taken in the middle of a split.

## Test

`ForgottenRaiseTest`.
