# apps-6: a new Java client's first read fails after a move

## Who found it

An independent tester of the libraries for apps.

## What was seen

With an older `app.json`, the first read of a drained only copy was `UNAVAILABLE`, with every node serving.

## Cause

A read of an only copy was never repeated, even if its address was only a guess from the file.

## Fix

It is repeated while the first map is awaited, or if the copy has moved since the read set out.

## Cost

With the authority and the store both down, a new client's read fails at its deadline and not at once.

## Test

`OldFileTest`.
