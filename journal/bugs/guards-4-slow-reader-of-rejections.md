# A caller that was slow to read its rejections killed a store node

## Found by

An independent tester of guards and stress.

## How it showed

About 150 streams each sent a batch of 65,536 flawed writes and did not read the replies. The node ran out of memory.

## Cause

A stream's unsent replies were bounded to about one batch, but charged to no pool.

## Fix

`WriteCall` charges them to the caller as buffered bytes, so a caller that stalls is cut when room is needed. A stream that sends
a large batch, or does not keep up, ends with `RESOURCE_EXHAUSTED` if its caller has no room left. The Java client sends such
writes again.

## Test

`RowsServiceTest.rejectionsThatACallerDoesNotReadAreChargedUntilItLeaves`.

## Cost

The pool's lock is taken once for each batch of over 256 writes. Not measured.
