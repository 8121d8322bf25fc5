# front-2: after a lost reopening, a counted store lost a live subject's new rows

## Found by

An independent tester of services.

## How it showed

A total loss forgot Ann's reopening. `reopen` was refused until the stores had swept her again, which deleted her new rows in a service that had survived.

## Cause

A recovery withdraws every confirmation, a reopening waits for them all, and closed stores give none.

## Fix

While the stores are closed, a reopening does not wait if its erasure had once finished, or if the caller gives `--repeats-lost`. The recovery's advice now names reopenings.
The first version waived the wait for every reopening, which was [oath-2](oath-2-new-reopening-skips-its-wait.md).

## Cost

The operator needs a record of reopenings, as of erasures.

## Test

`ClosedStoresTest.aLostReopeningCanBeRepeatedBeforeAnyStoreSweeps` and `thatTakesNobodysWordIfTheErasureWasOnceComplete`.
