# apps-8: `put_many` waits a whole timeout for each write

## Who found it

An independent tester of the libraries for apps.

## What was seen

With the store down, ten writes of one subject took ten timeouts.

## Cause

Each wave had a deadline of its own.

## Fix

That of [apps-2](apps-2-put-many-swaps-writes.md), at no further cost.

## What failed

One deadline for the whole call was rejected, since a long list on a healthy store may need longer.

## Test

The case "a write in doubt holds back its subject's later ones" of `sdk/client-cases.json`, which both libraries run.
