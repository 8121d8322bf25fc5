# Open: with asynchronous commits, a crash gives keys out again

## Found by

An independent tester of the failover fixes, before their release.

## How it showed

An app had `synchronous_commit = off`. After a crash Bob got the key of Ann's lost order, and her late write was in his export.

## Cause

A crash begins no timeline, and the sequence was not below what the agent had seen.

## Fix

None was tried, for lack of time. An unlogged table with one row would show a crash, after which the agent could advance the sequences.

## Cost

None yet.

## Test

`FailoverTest.aCrashThatLosesUnflushedCommitsGivesNoKeyOutAgain`, which is expected to fail
