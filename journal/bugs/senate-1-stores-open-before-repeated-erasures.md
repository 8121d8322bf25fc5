# senate-1: the stores opened while a repeated erasure still waited

## Found by

An independent tester of the witnesses, by reading.

## How it showed

In a test, an erasure was repeated after a total loss and had to wait. `hold confirm` opened the stores all the same.

## Cause

The command did not look at waiting requests. A grace period, an approval or a hold can keep one.

## Fix

After `--holds-only`, the stores stay closed while any request waits. New requests may keep arriving, so `--despite-waiting` says that none of them is a repeat.

## Cost

The stores can be out for a whole grace period, unless the operators loosen the brakes and ask again.

## Test

`ClosedStoresTest.aRepeatedErasureThatStillWaitsKeepsTheStoresClosed`. A grace period was tried on a cluster.
