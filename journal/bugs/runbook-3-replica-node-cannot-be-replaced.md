# runbook-3: a replica's node of many shards could not be replaced

**Found by** an independent tester of the operator's tools.

**How it showed.** A replica had three shards on one node. After `node add`, the drain was refused, and advised another `node add`.

**Cause.** Two rules said which of a replica's nodes may follow which shard. Release 0.6.0 widened the primary's, and left the planner's at one shard for each node.

**Fix.** Both call `StoreSpec.mayFollow`.

**Test.** `PlanningTest.oneNewNodeTakesAllTheShardsOfAReplicasNode`.

**Cost.** None.
