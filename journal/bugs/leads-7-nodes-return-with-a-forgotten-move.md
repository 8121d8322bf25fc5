# Nodes that returned with a forgotten move let erasures complete

## Found by

An independent tester who followed up a review of the design.

## How it showed

Both nodes of a move were away during a restore. The old one took the shard back empty, and confirmed an erasure while the new one had the row.

## Cause

No start compared what a copy remembers with the recovered state.

## Fix

A start carries the copy's newest remembered state. If that is from before the recovery and shows that the shard had left the copy, the copy is `diverged` (`ForgottenMove`). The next recovery prefers that state to the one that the first made. The check comes before the proposal, so the log is unchanged.

## Cost

The shard stays out until a second recovery. If the old node has lost its spool too, nothing shows the move.

## What failed

Refusing any remembered state that names an unknown node was rejected on paper. A node that was down through two moves would have undone the later one.

## Test

`ForgottenLayoutTest.aNodeThatReturnsShowsAMoveUntilARecoveryHasRepeatedIt`.
