# seats-1: a lost acknowledgement left a new leader unable to serve

## Found by

A chance failure of `SeatingTest.aDeadMemberIsReplacedThoughAnotherNodeRestartsAtEachStep` on a busy machine.

## How it showed

One of three members was down. A second restarted just after an election, with the leader's first entry in its log. It passed its start-up gate and followed the same leader, but the audit group served nothing for the test's 90 s, and logged no further election.

## Cause

When a stream breaks, Ratis's `GrpcLogAppender` forgets the requests in flight and keeps its next index. A follower that has the entries then accepts each heartbeat, but a heartbeat's answer carries no match index. Only the next entry's acknowledgement would repair that, and a leader takes no command until its first entry is committed. The heartbeats prevent an election. Changes of members play no part.

## Fix

`Appender` sends the last entry again if it is uncommitted, the follower has not acknowledged it, and no answer is awaited. `RaftPortGuard` already holds the answer to a repeated entry until it is synced.

## Cost

At most one more append to each follower every 500 ms, while an entry is in that state. No format changes.

## What failed, and what is left

The first guess was a lost parting, but the log shows that the restarted member got both floors. A first test broke the stream at once and passed without the fix, so the test now waits until the leader has forgotten the request.

If the others commit the entry, the follower's match index stays behind until the next entry. By reasoning, a hand-over to that follower could then time out in an idle group, which costs an ordinary election.

## Test

`LostAcknowledgementTest` fails without the fix.

Repeating `SeatingTest` under load halted two of three JVMs for another reason. It added a node before any leader had written an entry. The newcomer had an empty floor, and Ratis closed its server, by its source because it stood for election unseated. The set-up now waits for a leader of each group. A real addition is an entry of the fence log, so only an audit group that has never had a leader could meet this.
