# steady-5: a member halted because its file kept an earlier term

## Found by

CI, once, at a new cluster's first election in `TokensTest`.

## How it showed

A member halted with "Cannot save Raft term 2 ... The file still has term 1", on a sound disk.

## Cause

In Ratis 3.3.1 a candidate raises and saves its term under the lock of another object than every other save, as its bytecode shows. So a vote for term 1 can be written after the candidate's term 2. Ratis then has no reason to save again, and [the wait for the term](raft-term-not-saved.md) ends in a halt.
The node's log was not kept, so that order of events is inferred.

## Fix

If a term is still missing after 2 s and Ratis has no draft of the file, the member saves it, with the vote given to itself. A save that cannot be made still halts it.

## Cost

Such a member answers 2 s late. If the earlier term is written after the later one was seen on the disk, it stays until the next term. The start-up gate covers a forgotten term.

## Wrong guesses

The first version saved the term whatever Ratis was doing. A member whose Ratis can never save would then have kept running. The race itself is Ratis's, and is not ended.

## Test

`UnsavedTermTest` covers the saving, but does not run Ratis. The race was not repeated.
