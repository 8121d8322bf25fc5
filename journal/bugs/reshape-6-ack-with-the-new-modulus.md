# reshape-6: an ack with the new modulus finishes nothing

## Who found it

An independent tester of moves and splits.

## What was seen

An HTTP ack with `modulus=2` got 200 for a job of the other half, which was handed out again.

## Cause

A modulus skipped the other halves. That is the stated meaning in gRPC, where the caller knows the jobs' subjects, but not in HTTP.

## Fix

An HTTP ack always passes an inherited id on.

## Cost

Such an ack needs both halves to be serving.

## Test

`SplitFromOutsideTest`, in which every second HTTP ack now names the modulus.
