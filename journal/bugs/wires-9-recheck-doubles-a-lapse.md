# wires-9: after `recheck`, a certificate doubles a lapse's rows

## Who found it

An independent tester of the libraries and the Redis connector.

## What was seen

Three keys came back, and the certificate said six.

## Cause

The recheck reported its count, the patrol reported the same rows, and the authority added them.

## Fix

From feature level 5, a lapse that a recheck has counted keeps the greater number.

## Cost

Rows that come back after such a recheck may not be added to that lapse.

## Test

`CertificateTest.rowsThatARecheckAndThePatrolBothFindAreCountedOnce`.
