# A batch said "Erased" while rows remained

## Found by

An independent tester of the web console.

## How it showed

A store was paused, and each name was marked Erased.

## Cause

The page showed that a request had its tombstone, and not how its erasure stood.

## Fix

It shows each erasure's own state, and counts them as Started.

## Cost

One more call for each page.

## Test

`ConsoleBrakesTest.aBatchCallsAnErasurePartialWhileRowsRemain`
