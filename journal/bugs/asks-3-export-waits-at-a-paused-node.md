# asks-3: an export waits at a paused node for its whole timeout

## Who found it

An independent tester of recent fixes.

## What was seen

Python's `export` was `Unavailable` when one authority node was paused during it.

## Cause

The fix of [libs-8](libs-8-slow-export.md) looked for a hanging node only before the export.

## Fix

While an export is silent, the library asks the same node a quick question every 3 s, and moves on if that fails.

## Cost

A thread for each export in Python. The call before the export is gone.

## Test

The case "an export leaves a silent node that fails other calls too" of `sdk/client-cases.json`, which both libraries run.
