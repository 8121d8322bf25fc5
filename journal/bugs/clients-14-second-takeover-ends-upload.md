# A slow upload was not resent after a second takeover

## Found by

An independent tester of the clients and engines.

## How it showed

Two crashes of the primary, over 15 s apart, ended an upload from a slow source as `Unreachable`.

## Cause

The time for retries began at the first failure, and was never renewed.

## Fix

It begins anew whenever an attempt sends more pieces than any before, which can happen only so often.

## Test

`ReadsAndBlobsTest.anUploadThatGetsFurtherHasANewDeadline`.

## Cost

None.
