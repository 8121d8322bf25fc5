# A get on an append log returned a replaced value

## Found by

An independent tester who checked a recorded history.

## How it showed

With no fault, a get that overlapped the key's delete returned a value that had been replaced long before. The checker saw it once
in 33,535 gets.

## Cause

A delete marked the key's records one by one, newest first, while readers ran on other threads.

## Fix

A delete of several records marks them under a `StampedLock`. A read runs without the lock, and again under it if it met such a
delete. Marking oldest first would have mended the get, but a listing could still have shown half a delete.

## Test

`RowEngineContract.aReadThatMeetsADeleteSeesAllOfItOrNone`, which every engine runs.

## Cost

A read that is repeated can hold up the next such delete for its own length. Not measured.
