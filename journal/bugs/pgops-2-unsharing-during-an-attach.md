# A co-owner was taken off a parent while its child was half attached

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

The back-fill gave the child to the other owner alone, so the erased owner's columns stayed in it under a complete erasure.

## Cause

Unsharing went on through any fault that could hold no erased rows, and a half-attached table counted as one.

## Fix

Its batches pass the same gate as a sweep's. See [pgops-1](pgops-1-sweep-after-attachs-check.md).

## Cost

Until the attach ends, a read of a row that a newly erased subject shares gets `40001`.

## Test

`ErasuresDuringAnAttachTest.noOwnerLeavesASharedRowWhileATableIsHalfAttached`.
