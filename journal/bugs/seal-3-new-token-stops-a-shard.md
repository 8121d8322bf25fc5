# Open: replacing a token stops a shard of three copies during one restart

## Found by

An independent tester of the fixes to archives and keys.

## How it showed

The tester followed the manual's steps for `init --new-token`. Writes got 421 for as long as the node's first partner was stopped. Nothing was lost.

## Cause

A partner learns the new token only at its own restart, so the renewed node counts as down until then.

## Fix

None yet. `init` could first give every node both tokens, and take the old one away in a second round.

## Test

`DeploymentTest.aPartnerThatHasYetToRestartTakesTheReplacedToken`, in the launcher, which is expected to fail.
