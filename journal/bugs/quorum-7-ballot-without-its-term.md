# quorum-7: a vote outside Ratis could be forgotten with its term

## Found by

Spin, once `Ballots` was in `startup.pml`. It was not seen on real processes.

## How it showed

A member elects a leader by such a vote, and restarts. The leader's disk is put back before it has sent an entry. Nobody remembers the term, and it is won a second time.

## Cause

A server that started outside its group cannot enter a term in Ratis, so its vote lived only in memory. The start-up gate covers one forgetful member of three, but here there are two.

## Fix

The vote's term is synced to `ballot-term` first. The next start enters that term, with its vote spent.

## Cost

One small file in a group's log folder, and one sync for such a vote.

## Test

`startup.pml` with `BALLOTS` is sound, and with `BALLOT_TERM_UNSAVED` gives the counterexample. `RaftMetaFilesTest.aStartEntersTheTermOfTheLastBallot` checks the file. The model's membership is fixed, so it does not say when a vote goes to `Ballots`.
