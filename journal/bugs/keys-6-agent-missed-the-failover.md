# An agent that missed the failover served the deposed primary

## Found by

An independent tester of the failover fixes, before their release.

## How it showed

The old primary's machine came back with its agent while the promoted server was stopped. Ann's erasure completed there, and Bob's export was empty.

## Cause

Each agent remembered the served timeline on its own disk. The same went for the newest rules and the sequences.

## Fix

The authority keeps one record for the store, which `History` writes. An agent reads it in the answer to its first start request, so it checks its database before it replaces the agent in charge. It grants no lease
until the authority has committed its own record.

Each time the agents go to another server, timeline or loaded dump, they begin a term, and write its number into the database too. A database from an earlier term is refused, unless its address or a later promotion
or restore shows that it was put in the served one's place. `cenotaph.reinstate()` overrules that.

## Cost

A takeover waits for one more commit of the authority. A database that gives out keys adds about one command a second to the authority's log. Neither was measured.

The record needs feature level 5. After a recovery of the authority it can be old, until an agent whose disk has the newest takes charge.

## Wrong guesses

Taking the promoted server out of the `url` used to be the operator's word for going back. An agent that returns with its old file says just the same, so the word is now given in the database.

## Test

`FailoverTest.anAgentThatMissedTheFailoverLeavesTheDeposedPrimaryAlone` was an expected failure. `PostgresFailoverTest` runs the case with two real agents. `FailoverTest` also has an agent with a stale file, and one that missed an attach.
