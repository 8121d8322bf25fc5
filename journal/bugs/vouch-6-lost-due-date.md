# A lost due date was made up, and could not be set again

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

Repeating a recovered erasure said that it keeps a due date 30 days after the recovery. `cenotaph due` refused the true date.

## Cause

The repeat used the default date, and `due` refuses a past date or a finished erasure.

## Fix

The repeat names no date, and `due` accepts any date once while there is none.

## Cost

None.

## Test

`LostDatesTest`.
