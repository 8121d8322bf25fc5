# reshape-1: a drained node's ports go to another store, which confirms the first store's writes

## Who found it

An independent tester of moves and splits.

## What was seen

After a drain of `ledger-0`, the new `notes-1` listened on its ports. An app with the older file got `Accepted` for rows that only `notes` had.

## Cause

Nodes were known by their address alone. No call named its store, and the launcher gave out the lowest free port.

## Fix

All three libraries, and the authority as a caller, name the store in every call: in the header `Cenotaph-Store`, or in the first frame. Another node answers 421 or `UNAVAILABLE`. Older clients and `curl` name nothing, so `ports.json` also keeps every port from passing to another store. The cluster is not named, because the tokens of two clusters already differ.

## Cost

One header for each HTTP or gRPC call, and one more file. A host's ports are used up a little faster. Ports that 0.4.0 freed before the upgrade are not known, so for those only the header protects a caller.

## What failed

The check was first meant for the routes' common handler. A node of another kind has no such route and answers 404, which a library takes for a missing row, so the check comes before routing.

## Test

`AddresseeTest`, `HttpServerTest.aCallForAnotherStoreIsMisdirected`, and `aDrainedNodesPortsNeverGoToAnotherStore` and `norDoTheyInADeployment` in `GrowthTest`.
