# A restore between an acknowledgement and its sweep lost a move

## Found by

An independent tester of the fixes to PostgreSQL, before their release.

## How it showed

A row moved to Ann, who was erased while sweeps were paused. After a restore it showed, and her erasure completed.

## Cause

Only the sweep told the authority of [the move](pgops-5-restore-undoes-a-rename.md).

## Fix

The agent does so before it installs the fence. The sweep still does, for a move that commits later.

## Cost

Each install takes one more transaction. The acknowledgement of a receiver's erasure waits for one more commit of the authority.

## Test

`LostMovesTest.norDoesOneBetweenTheAcknowledgementAndTheSweep` and `aMoveThatCommitsAfterTheFenceCounts`.

The first was seen to fail when an install noted no moves, and the second when a sweep noted none.
