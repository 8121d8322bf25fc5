# An archive was replayed over a gap

## Found by

A reading of the code.

## How it showed

In a test, a file of commands was cut short and a later one followed it, as a copy of a running archive can leave them. The replay skipped the missing commands.

## Cause

A torn end passes for a whole file, and the indexes of commands have gaps anyway, since Raft's own entries are left out.

## Fix

Each stretch of commands names the entry before it. A recovery refuses a gap, and says what to move away.

## Cost

One more field, which 0.4.0 ignores. What 0.4.0 archived is not checked.

## Test

`ShipperTest.aFileThatIsCutShortIsNotContinuedByTheNext`.
