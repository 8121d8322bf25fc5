# A repeated order deleted newer rows in a store that the operator had not seen

## Found by

A developer of the requests, by reading. A test of the HTTP API then showed it.

## How it showed

`delete-newer-rows` was sent while only the ledger had such rows. The documents store then reported some, and a repeat with the same `Idempotency-Key` ordered their deletion too.

## Cause

Each sending looked the stores up afresh. Only whether there were any was saved under the key.

## Fix

The first sending saves a hash of its stores. A sending that finds others gives no order. It answers 202 if an earlier sending ended, and otherwise 409, which says to look again.

## Cost

`retry` and `delete-newer-rows` take one more command. Such a repeat lists no stores in its answer.

## Wrong guesses

I also suspected that a hold could be placed between the check and the order. It cannot, since an erased subject takes no hold.

## Test

`RepeatedCallsTest.aRepeatedOrderToDeleteNewerRowsSparesAStoreThatHasReportedSince`, which failed without the fix.
