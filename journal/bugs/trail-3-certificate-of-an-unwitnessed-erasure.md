# trail-3: a certificate called an erasure acknowledged that too few nodes had witnessed

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

Two of a store's three shards were down, and there was no archive. An erasure in the third got 503 and completed. Its certificate had an `acknowledged_at`, and old authority disks then called the subject live.

## Cause

For an erasure with no answer on record, the fix to [senate-4](senate-4-certificate-of-an-unarchived-erasure.md) asked only the archive.

## Fix

The certificate needs all that an acknowledgement needs, by the same code.

## Cost

While most store nodes are down and there is no archive, an erasure that started by itself, as after a grace period, can get no certificate, unless a later one was answered.

## Test

`CertificateTest.norOneThatTooFewStoreNodesHaveWitnessed` was seen to fail without the fix. The tester's script passes.
