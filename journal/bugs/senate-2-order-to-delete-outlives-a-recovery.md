# senate-2: an order to delete newer rows outlived a recovery

## Found by

A developer, by reading.

## How it showed

In a test, the recovered state still had the order. If the lost history had carried it out and reopened the subject, the stores would have deleted the new rows unasked.

## Cause

A recovery kept the orders of the state that it started from.

## Fix

A recovery ends every such order.

## Cost

An operator gives an unfinished order again.

## Test

`LostFactsTest.anOrderToDeleteNewerRowsDoesNotOutliveARecovery`.
