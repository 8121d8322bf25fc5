# A late cancellation looked like a success

## Found by

An independent tester of the web console.

## How it showed

Two of three subjects were erased while the dialog was open, and the page said only Cancelled.

## Cause

The console ignored the answer's count of erasures.

## Fix

A lasting message and the batch's page give that count. `cancel` warns too.

## Cost

None.

## Test

`ConsoleBrakesTest.aLateCancellationSaysWhoWasErased`
