# ops9-6: a node's name hid an app's token

## Found by

An independent tester of the operator's tools.

## How it showed

A token named `billing-0` was created, and later a store named `billing`. After a restart the token was neither listed nor revocable, and a store still served it.

## Cause

`Grants.merge` let a configured token replace every listed one of its name, so that new keys shut out a node's old ones.

## Fix

A node's token replaces only a node's.

## Test

`GrantsTest`, which failed before the fix.

## Cost

Such a token is listed, and works everywhere, until it is revoked.

## What failed

Refusing the clash at `store add` was not built, since it would leave the clusters that have one already.
