# A raise after a drain got a 500

An independent tester of moves saw this once, after a drain without `--wait`. Only the command refused to raise a store whose nodes had changed, and it went by a `cluster.json` that was behind.
The authority then looked for the drained node. It now answers 409 itself, which costs nothing. The test is `ShardRoutesTest.aStoreWhoseNodesHaveChangedIsNotRaised`.
