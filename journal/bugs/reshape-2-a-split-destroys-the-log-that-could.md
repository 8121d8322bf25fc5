# A split destroys the log that could mend a row

## Found by

An independent tester of splits and moves.

## How it showed

A blob with one bad byte was whole in no file after a split.

## Cause

The child was made from rows that nobody had read, and the parent then cleaned its log.

## Fix

Each copy reads its rows before it reports `preparing` done. During `cutting`, a child's damaged rows get no backup, so that phase does not end.

## Cost

A split reads every copy once more.

## Test

`NodeSplitTest.aSplitWaitsInItsFirstPhaseWhileTheRowsAreDamaged`.
