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
The standby still leaves alone an agent whose heartbeat moves. A store that is out of reach refuses the recovery until it is read, or named with `--unread`. The recovery's notes and audit event then name it.

## Test

`UnreadStoresTest`, with the mutant `recovery-skips-unread-stores`, and `ExternalRecoveryTest.oneOfTwoAgentsThatStandByReadsRedisForTheRecovery`.
The tester's script passes with Redis and with PostgreSQL. `ExternalRecoveryTest` also covers an agent on old folders, and `--unread`.

## Cost

A recovery may wait for a takeover. With a lease of over half a minute that outlasts the command's patience, and it must be run again.
A recovery needs every server, or the flag.

## What failed

Two designs were rejected on paper. Reading as a standby would need a second, unguarded path in each connector. A takeover at every survey would have the two agents depose each other during one recovery.

Release 0.3.0 let an agent's fences stand in for a server that was down, if a stamp showed that its folder had not been copied. After a volume snapshot, the stamp is as true as
after a restart, so that was a guess, and erased subjects were live. The stamp is gone. An agent that had only restarted while its server was down now needs the flag.
Having the authority adopt the tombstones of a store that returns was rejected on paper, since any store could then erase anyone, held or not.
