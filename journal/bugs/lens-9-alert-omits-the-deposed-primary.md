# No alert said why a deposed primary stayed closed

## Found by

An independent tester of the fixes to PostgreSQL, before their release.

## How it showed

A base backup from before a failover was started at a new address. The alerts said only that the agent's node was down.

## Cause

Only the incarnation in charge can report a fault. An agent that refuses its database must not become that, since it would depose one that serves the right server.

## Fix

An agent that cannot use its store gives the reason in the call by which each process learns the feature level, which takes no incarnation. The `node_down` alert and the node's health show it.
That covers every agent and every reason, such as a server that does not answer. A URL that the driver quotes loses its options first, since they may hold a password.

## Cost

The reason can be 10 s old. While the other agent serves, there is no alert.

## Test

`PostgresFailoverTest`, whose check of the alerts was an expected failure, and `ClusterHealthTest.anAgentThatRefusesItsStoreSaysWhyUnlessTheOtherOneServes`.
