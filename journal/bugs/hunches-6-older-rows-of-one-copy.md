# An older engine folder on one of three copies gave wrong reads

## Found by

An independent tester who ran the suspicions from a reading of the code.

## How it showed

A follower's `rows` was put back. It rejoined, later led, and served an older balance.

## Cause

As [hunches-5](hunches-5-older-rows-serve.md).

## Fix

As [hunches-5](hunches-5-older-rows-serve.md).

## Cost

The same.

## Test

`ForeignChangesTest.rowsFromBeforeAWriteDoNotOpen`.
