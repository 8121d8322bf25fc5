# A webhook called an unwitnessed erasure acknowledged

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

With every store down, an erasure got 503, yet `erasure.acknowledged` was sent. Old disks then served the subject.

## Cause

The fix of open-2 guarded only the caller's answer.

## Fix

A round of deliveries that has such a message first waits for the same witnesses.

## Cost

While an erasure lacks witnesses, the endpoint's other messages wait behind it.

## Test

`WebhookDeliveryTest.anErasureThatNobodyHasWitnessedIsNotCalledAcknowledged`.
