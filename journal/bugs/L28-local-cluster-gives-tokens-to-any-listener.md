# Under `up`, another account can receive tokens

This bug is open.

## Found by

A review of the limits that the manual states.

## How it shows

Another local account listens on a stopped node's port. Commands, apps and the other nodes then send it their tokens.

## Cause

`up` lays a cluster out with plain HTTP, which cannot tell who listens.

## The rule that should end it

Use TLS there, as `init` does.

## Test

The launcher's `LayoutTest.aLocalClustersCallersCanTellWhoListens` is expected to fail. It checks the addresses that callers are given, and starts no listener.
