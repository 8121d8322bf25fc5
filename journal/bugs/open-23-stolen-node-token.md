# open-23: a store node's stolen keys could not be withdrawn without a full stop

## Found by

A caveat in the manual.

## How it showed

By reading. A thief who has a store node's whole `node.json` is that node, and can confirm a sweep that never ran.

## Cause

Only `init --new-keys` replaced a node's token. It replaces the certificate authority too, so every host had to stop.

## Fix

`init --new-token NODE` replaces one token and nothing else, so the nodes can restart one at a time. A certificate opens no call without its token (`Callers`).
On a cluster, the node with the old token stopped serving at the second member's restart, while another store served after each restart.

## Cost

The named node is out from that restart until its own. With three copies, its shards are out during one partner's restart, as an independent tester showed (seal-3). A thief who can also take over the node's address can still pose as it to clients, until `init --new-keys`.

## Test

`DeploymentTest.oneStoreNodesStolenTokenIsShutOutWhileEveryOtherKeyStays`, in the launcher.
