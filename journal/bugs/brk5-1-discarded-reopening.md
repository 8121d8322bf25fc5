# brk5-1: a recovery from a lone disk applied a reopening, a lift or another command that Raft discarded

## Found by

An independent tester of this round's fixes.

## How it showed

The leader lost its network and died with a reopening in its log that never committed. The other two nodes went on, and acknowledged
a new erasure of that subject. Their disks were then lost. A recovery on the old leader's disk reopened her. With the lift of a legal hold
in its place, the hold ended, and its subject could be erased.

## Cause

The recovery knew how far a disk's fences were committed, and replayed everything else to the end of the log.

## Fix

`Histories.lastCommitted` finds the last command that a snapshot, a store's mark or an audit log vouches for. Each command also carries a mark that its
proposer knew to be committed, so a disk that fell behind long ago vouches for nearly all of itself. A fence that a store has vouches only for
fences, since the next leader may have made the same one without the commands before it.

`Tail` is the rest, from the first command that could do harm. It is not replayed. The kinds of event that are harmless are listed, so a new kind is left out by default.
Only what is right however much of the tail was committed is taken from it. Its holds and revocations stand, a request that it made or cancelled waits behind a hold
of the recovery's, and its erasures and reopenings go to the operator. The notes name the rest.

## Test

`DoubtsTest`, whose case of a lift was expected to fail before the fix, with the mutants `recovery-replays-the-tail` and `recovery-ignores-committed-marks`.
`RandomTailTest` draws a tail and how much of it was committed; 200 seeds were run. The tester's script passes, with and without `LIFT=1`.

## Cost

A command is up to 10 bytes longer. A true lift, cancellation or retirement at the very end of a lone disk must be repeated. In a log from an earlier release,
so must a retirement that no audited action follows, unless a store's mark is on that disk.

## What failed

A first fix doubted only reopenings, and its notes called a subject erased whose erasure waited for a hold. Two designs were rejected on paper. Undoing commands after a full replay cannot bring back a retired store. Skipping single
commands in the replay lowers later revisions, so a call that was overtaken would take effect.
