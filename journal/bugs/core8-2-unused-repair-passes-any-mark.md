# A repaired log that had never served passed every later mark

## Found by

An independent tester of the core.

## How it showed

An only copy was repaired on an empty disk while the authority was down. The real disk turned up first, and served 20 more writes. When the repaired disk was mounted again, it served with none of them.

## Cause

A repaired log starts 2^40 past the lost one, and accounted for any mark below its start, however late that was made.

## Fix

It accounts only for marks up to the offset that the repair knew of, which its start still shows.

## Test

`DiskIdentityTest.aRepairedLogDoesNotPassForWritesThatTheRealOneTookAfterTheRepair`, and the tester's script.

## Cost

None.

## What failed

The tester proposed saving the accepted marks beside the log. The start offset already says as much.
