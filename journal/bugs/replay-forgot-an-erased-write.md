# A replay forgot that an erased write had been stored

## Found by

The simulation with three copies, when the write path's new timing made seed 82 take another course. The code that was at fault is also in 0.3.0.

## How it showed

A primary sent a write to its followers and lost power. The next primary committed it. Then all three copies crashed, and the subject was erased before they
were back. The client's resend was refused with `never_stored`, which says that no sending of the write was ever stored. No row survived the erasure.

## Cause

A replay passes the gate, and `Replayer` dropped each refused record whole. The record's sender and id went with it, so the copy's table of stored writes lacked them.
A purge of the log already left a blank record for this reason.

## Fix

A replay now leaves the same blank record, without the hash of any idempotency key.

## Test

`ReplayedStampsTest`, with the mutant `replay-forgets-stamp`.
