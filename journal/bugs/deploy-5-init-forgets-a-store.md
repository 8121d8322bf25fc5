# deploy-5: one `init` that lacks a store replaces its nodes' tokens

## Who found it

An independent tester of deployments.

## What was seen

`init` was run with an older topology and then with the right one. At its next start, the store's node was refused by the authority.

## Cause

`init` forgot all of a store that its file lacked: tokens, hosts, ports and added nodes.

## Fix

It keeps such a store in `left-out.json`, and its tokens in `keys.json`. No bundle gets those tokens.

## Cost

One more file. To give a store that never ran another kind, the operator deletes it.

## What failed

A refusal would need `init` to know whether the store is retired, and it works with no cluster running.

## Test

`GrowthTest.aStoreThatOneInitLeftOutComesBackAsItWas`.
