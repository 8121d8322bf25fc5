# Replacing a token stopped a shard of three copies during one restart

## Found by

An independent tester of the fixes to archives and keys.

## How it showed

The tester followed the manual's steps for `init --new-token`. Writes got 421 for as long as the node's first partner was stopped. Nothing was lost.

## Cause

A partner learned the new token only at its own restart, so the renewed node counted as down until then.

## Fix

A running node already reads a new `node.json` for its certificate (`CertificateWatch`). It now also takes from it the new token of any node that it knows, unless that token is revoked.
It accepts the old one too until it restarts, as before. So the manual's steps are the same.

A spare token for each node, granted beforehand, was rejected. Nodes that joined later, and clusters from earlier releases, would have lacked it.

## Cost

None in speed or format. An outdated bundle that is copied over a running host lets its tokens in at once, where it did so at the next restart.

## Test

`NewTokenTest`, `GrantsTest` and the launcher's `DeploymentTest.aPartnerThatHasYetToRestartTakesTheReplacedToken`, which was expected to fail.
