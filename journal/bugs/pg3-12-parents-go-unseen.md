# Parents that went unseen left their rows to a complete erasure

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

A note outlasted its owner's complete erasure after a `TRUNCATE` of its parent in an old snapshot, a restore of the parent alone, or
an insert that stayed uncommitted for over ten minutes. After `detach` and `attach`, a late note under an erased key was stored.

## Cause

The trigger read the parent by a snapshot, which `TRUNCATE` does not. `attach` looked for ownerless rows only if the joined table
itself had been restored. The agent took ten minutes to be longer than any transaction. `detach` throws away the secret of the keys'
hashes.

## Fix

The first two count as [a lost partition](known-2-rows-that-lost-their-parent.md), so ownerless rows are a fault. The agent drops a
former holder only once it has seen every transaction end that was open after the leaving. `detach` refuses without `--force` if it
would forget erased keys.

The same tester saw three of seven repeated attaches end in a deadlock under load. Every attach now takes its locks [as an upgrade
does](pg3-5-upgrade-deadlocks-with-apps.md).

## Test

`FormerHoldersTest.rowsThatATruncateCouldNotSeeTheParentsOfAreAFault`, `soAreThoseWhoseParentIsRestoredWithoutThem`,
`theAgentDropsNoEntryWhileAWriterOfItsTimeIsOpen` and `detachSaysThatTheirClaimsWouldBeLost`.

## Cost

After such a `TRUNCATE` the agent reads the joined tables once. A long transaction anywhere in the server delays the tidying.

## What failed

A snapshot's `xmax` does not bound the transactions that are open, so the agent takes a transaction id of its own as the bound.
