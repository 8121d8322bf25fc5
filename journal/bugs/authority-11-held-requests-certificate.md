# Three small wrong answers on certificates

## Found by

An independent tester of the erasure core.

## How it showed

A held request's `requested_at` was the time of the lift. Its `h` id gave 404 for the certificate. `last_recheck` showed rows from before the sweep.

## Cause

The time came from the tombstone. The route parsed only numbers. The recheck's time was not compared with the confirmation's.

## Fix

The time comes from the request. The routes under an erasure resolve an `h` id in one place. A recheck is shown only if it follows the confirmation and found nothing.

## Test

`CertificateTest.aRequestThatWasHeldKeepsItsOwnTimeAndItsIdLeadsToTheCertificate`.

## Cost

None.
