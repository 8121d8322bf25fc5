# A stopping node refuses batch writes unaudited

## Found by

An independent tester who checked recorded histories.

## How it showed

`POST /v1/writes` got 503, which stands for an audited refusal.

## Cause

Only `PUT` and `DELETE` counted as writes.

## Fix

The batch's path counts too, so it gets 421 or 504.

## Cost

None.

## Test

`AdmissionTest.aBatchOfWritesThatAStopCutsShortIsNoRefusal`.
