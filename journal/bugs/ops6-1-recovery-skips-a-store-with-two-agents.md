# ops6-1: a recovery did not read Redis or PostgreSQL if the store had two agents

## Found by

An independent tester of the operator's tools.

## How it showed

Only the server had an acknowledged tombstone, since the authority's disks and the agents' folders were lost. A restore by the runbook exited with 0.
The subject was live again, and the external store was `diverged`.

## Cause

Only an agent that is in charge can read its store. Paired agents start as standbys, and take over only while they hear the authority. An agent that had not read its
store answered a recovery just as one that had found nothing. By reading, so did a single agent with empty folders whose server was down.

## Fix

The answer now says whether the store was read, is open but unread, or is out of reach. If no agent of a node has read it, the recovery has one standby take over, and waits.
The standby still leaves alone an agent whose heartbeat moves. A store that is out of reach refuses the recovery, and `--overrule` gives it up,
unless every one of its agents answers and shows the fence log that it last had. The recovery's notes and audit event then name the store.

The evidence for that is a stamp (`FenceStamp`). An agent writes it while its log has all that the store holds, or as a standby all that the authority holds, and removes it if the store has more.
It records the log's length and the ctime of the log's folder, which no copy keeps. So a restart keeps the stamp true, and putting a copy back makes it false.

Still open: a volume that goes back to a snapshot, or files that are overwritten in place with their times. After a snapshot, the agent's disk is bit for bit that of an agent which was only restarted,
and the server, which alone knows better, is down. No rule can refuse the one and go on with the other, and [refusing both](agents-5-recovery-forgets-external-fences.md) is a bug too.
The tombstones are not lost. The store is `diverged` and closed when it returns, and the next recovery takes them.

## Test

`UnreadStoresTest`, with the mutant `recovery-skips-unread-stores`, and `ExternalRecoveryTest.oneOfTwoAgentsThatStandByReadsRedisForTheRecovery`.
The tester's script passes with Redis and with PostgreSQL. `ExternalRecoveryTest.anAgentOnOldFoldersDoesNotStandInForRedis` has the mutant `old-agent-folders-stand-in`.
`FenceStampTest.norForASnapshotOfTheVolume` is expected to fail.

## Cost

A recovery may wait for a takeover. With a lease of over half a minute that outlasts the command's patience, and it must be run again.
A recovery also needs the server if an agent is lost, or if its current folders were copied, changed their owner or were upgraded since it last read the store.
An agent rewrites one small file at most once a second while erasures arrive.

## What failed

Two designs were rejected on paper. Reading as a standby would need a second, unguarded path in each connector. A takeover at every survey would have the two agents depose each other during one recovery.

Refusing whenever a store is out of reach was built, and dropped: it refused a recovery for an agent that had only restarted while its server was down.
Having the authority adopt the tombstones of a store that returns was rejected on paper, since any store could then erase anyone, held or not.
