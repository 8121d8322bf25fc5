# brk15-1: a paged search dropped a match that was saved again

## Found by

An independent tester who tried to break the fixes of the core and the tools.

## How it showed

A search gave 11 of 12 matches. The twelfth had been written again, with the same text, before its page came.

## Cause

The second fix of clients-9 knew rows by their offsets. It could not tell whether a newer row replaced one that had been given, so it left all of them out.

## Fix

The cursor holds 66 bits of a hash of each given row's subject and key.

## Test

`SearchEngineTest.aMatchThatIsRewrittenBeforeItsPageIsStillGiven`, which failed before.

## Cost

Eleven characters for each row given, so up to 11,000. The cursor's length caused [brk16-2](brk16-2-cursor-outgrows-the-url.md).
Two of 1,000 matches share a hash in about one such search in 10^14, by calculation, and the one on the later page is then left out.

## What failed

The earlier fix wrote this loss into the manual as a limit. A list kept on the node would not outlive a takeover. The first hashes had 42 bits, to fit in 8 KiB, and so lost a row in one large search of nine million. `aCursorTellsApartRowsWhoseHashesBeginAlike` has two keys that collided.
