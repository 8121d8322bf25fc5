# seal-1: a checkpoint let an unarchived erasure get a certificate

## Found by

An independent tester of the fixes to archives and keys.

## How it showed

On a cluster, [senate-4](senate-4-certificate-of-an-unarchived-erasure.md) still showed after a few seconds.

## Cause

Each checkpoint records a time for the erasures before it, and the fix took any such time for an acknowledgement.

## Fix

Only a recorded answer to a caller spares the check of the archive.

## Cost

While every archive fails, an older erasure that started by itself, as after a grace period, can get no certificate either.

## Test

`CertificateTest.noneCallsAnErasureAcknowledgedThatNoArchiveHas` now makes a checkpoint first.

It was seen to fail when a checkpoint counted as an answer.
