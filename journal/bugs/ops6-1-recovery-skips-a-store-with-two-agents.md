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
The standby still leaves alone an agent whose heartbeat moves. A store that is out of reach refuses the recovery only if an agent's own fence log is empty, and `--overrule` gives it up.

## Test

`UnreadStoresTest`, with the mutant `recovery-skips-unread-stores`, and `ExternalRecoveryTest.oneOfTwoAgentsThatStandByReadsRedisForTheRecovery`.
The tester's script passes with Redis and with PostgreSQL. `UnreadStoresTest.orIfItsFencesMayBeOlderThanTheStores` is expected to fail.

## Cost

A recovery may wait for a takeover. With a lease of over half a minute that outlasts the command's patience, and it must be run again.
An agent on old folders whose server is down is still taken at its word. Its store is `diverged` when it returns, until the next recovery.

## What failed

Two designs were rejected on paper. Reading as a standby would need a second, unguarded path in each connector. A takeover at every survey would have the two agents depose each other during one recovery.
