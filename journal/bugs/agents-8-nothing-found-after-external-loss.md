# "Nothing found" was certified after Redis lost its disk

## Found by

An independent tester of the agents.

## How it showed

Redis held a row, and was replaced by an empty server. The subject was then erased, and the certificate said `nothing_found`.

## Cause

A loss was noted only from a built-in store's log or disk id. An external store has neither.

## Fix

An external store's node reports a loss when it starts on data that is older than what it had confirmed, or on data with no progress
at all. The first start leaves a mark, so that the second case shows even before any erasure.

## Test

`SweepCountsTest.anExternalStoreThatComesBackEmptyReportsALossAndOneThatRestartsDoesNot`.

## Cost

After an external store is restored or emptied, no later erasure says `nothing_found`, as after an accepted loss in a built-in
store. The same goes for a store that is upgraded before its first erasure. A rollback that crosses no erasure leaves no trace in
the data, and cannot be told from the app's own deletes.

## What failed

Deciding this in the authority, as the tester proposed, would have changed how old Raft logs replay. Counting every unclean restart
as a loss would have ended `nothing_found` at the first crash.
