# fives-1: a member that never stopped served from a majority's old disks

## Found by

An independent tester of five members, recoveries and changes of members.

## How it showed

A minority was cut off while a hold was confirmed. The majority restarted on old or empty disks, and the cut ended. A member that had never stopped then erased the held subject, and called an erased one live.

## Cause

`RollbackCheck` clears a process for life, and only the called node's finding counted. Members that are not cleared still vote and commit, so one cleared member read and proposed through them.

## Fix

Each member says in its answer to a poll whether it is cleared (`Clearance`). A cleared member counts only cleared ones toward a read. It marks its commands, and a leader appends a marked command only after a cleared majority has confirmed its lead. The leader asks again in each term, and whenever it has seen a member start.

## Cost

A leader's first command after an election, or after another member's start, takes one more round trip. With one of three dead, the survivor answers no operator until the restarted one has been vouched for. Barriers already waited for that. Two fields are new between members. A member of 0.4.0 passes for cleared, so the fix needs 0.5.0 on every member.

## What failed, and what is left

A check in front of the proposal was the first plan. It is not enough, because a command waits up to 5 s for a leader, and the old disks can elect one meanwhile. The running member's 503 says only that it cannot reach a leader. Its log gives the reason, and its `/readyz` fails.

## Test

`ClearanceTest`, with the serving member as the leader and as a follower.
