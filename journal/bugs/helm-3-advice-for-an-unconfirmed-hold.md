# helm-3: the advice for an unconfirmed hold was wrong

## Found by

An independent tester of the operator's tools.

## How it showed

While every archive was missing, `hold place` said that the cluster did not answer, and that asking again is safe. Asking again placed a second hold. The `cenotaph archive status` that it advised exited with 2 for want of a node's name.

## Cause

The command line knew an unconfirmed change by its first words, and a hold's begin differently. Three messages and an alert rule named `archive status` with no node, since the reader cannot know which one to ask.

## Fix

The answer carries a reason, as [steady-1](steady-1-recover-returns-before-a-leader.md) describes. `archive status` with no node shows every member. `hold place` says that asking again can place a second hold.

## Cost

None.

## Wrong guesses

The fix of oath-4 matched the answer's text, and was tried only on an erasure.

## Test

`TotalLossTest` and `OnlyStoreDownTest`, and the tester's script.
