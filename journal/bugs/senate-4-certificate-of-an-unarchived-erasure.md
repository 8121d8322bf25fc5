# senate-4: a certificate called an unconfirmed erasure acknowledged

## Found by

A developer, from the lead that such an erasure is listed like any other.

## How it showed

While every archive failed, an erasure got 503 and completed. Its certificate had an `acknowledged_at`, though a total loss would have undone it.

## Cause

With no acknowledgement on record, a certificate took the present time for one.

## Fix

It first needs an archive to have the erasure. Lists are unchanged, since they say only that the erasure is in force and which stores have swept.

## Cost

Such a certificate gets 503 until an archive works.

## Test

`CertificateTest.noneCallsAnErasureAcknowledgedThatNoArchiveHas`.
