# A recovery forgot a bucket

## Found by

An independent tester of buckets.

## How it showed

After a total loss, an erasure was complete while the bucket had the file.

## Cause

That of [leads-8](leads-8-recovery-forgets-a-store-with-a-file.md).

## Fix

The same.

## Cost

The same.

## Test

The same, since the recovery cannot tell the two kinds apart.
