# deploy-6: `init` puts two copies on one host once a store has grown

## Who found it

An independent tester of deployments.

## What was seen

After `node add`, a topology that named two nodes of one shard on one host was accepted.

## Cause

Only the authority knows where such a store's copies are, so `init` checked nothing.

## Fix

In such a store with three copies, no node may change to a host that has another of its nodes.

## Cost

That also refuses two nodes that share no shard. The operator adds a node there and drains the old one.

## Test

`GrowthTest.twoNodesOfAStoreThatHasGrownCannotMoveToOneHost`.
