# apps-1: another store's node confirms a write

## Who found it

An independent tester of the libraries for apps.

## What was seen

On one machine, a new store got a drained node's ports. Python's `put` on `ledger` succeeded, and the row was in `notes`.

## Cause

The same as [reshape-1](reshape-1-ports-pass-to-another-store.md), which has the fix and its cost.

## Test

The case "a write leaves an address that has passed to another store" of `sdk/client-cases.json`, which both libraries run.
