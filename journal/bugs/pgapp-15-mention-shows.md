# A mention and its columns showed after the acknowledgement

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

Bob's payee row showed Ann's IBAN while it was locked, and to an older snapshot after completion.

## Cause

The guard of shared rows covered owning links only.

## Fix

It covers every link that a sweep clears. A row counts as kept only for an erased owner of its own, as in the sweep.

## Cost

A table with a mention has one more policy, and reads of such a row get `40001` until it is cleared.

## Test

`HiddenValuesTest.aMentionIsNotReadAfterTheAcknowledgement`
