# ops3-3 and ops3-4: a recovery cancelled a waiting request, and kept Redis closed for a lifted hold

## Found by

An independent tester of the operator's tools.

## How it showed

A held request was cancelled on a node whose clock was two minutes fast, and made again on another. A later recovery cancelled the second.

A hold was backed up and lifted, and its subject erased. After a restore, only Redis had the tombstone. The subject was live, and Redis
was closed to everyone.

## Cause

Cancellations and requests were ordered by time of day, even within one log. An external store's tombstone always waited for any
source's hold, though a store with a fence that the authority lacks is `diverged`.

## Fix

A cancellation that the request's own history has came before it. An external store's tombstone ends a hold that only a backup or an
earlier era has, as a built-in store's does. If the current disks have the hold, it may be the later, so the operator is asked.

## Test

`RebuildTest.aCancellationOnAFastClockEndsNoLaterRequest`, `itEndsAHoldThatOnlyABackupHas` and
`anExternalStoresErasureOfAHeldSubjectWaitsForTheHold`.

## Cost

If the operator spares the subject, the external store stays closed until she is erased.

## What failed

Nothing.
