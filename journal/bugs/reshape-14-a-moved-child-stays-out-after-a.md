# A moved child stays out after a restart

## Found by

An independent tester of splits and moves.

## How it showed

It asked for `accept-loss`, though nothing was lost.

## Cause

The spool's mark named the newest epoch at an offset with no record, and that epoch was then cut off.

## Fix

The mark names the first epoch that begins there.

## Cost

A wrong mark that 0.4.0 wrote stays until the next write.

## Test

`WriteLogTest.anOffsetThatNoRecordHasIsNamedByTheFirstEpochThatBeginsThere`.
