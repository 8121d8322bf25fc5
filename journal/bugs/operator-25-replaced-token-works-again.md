# operator-25: a replaced node token worked again

**Found by** an independent tester of the operator's tools.

**How it showed.** `init --new-keys` replaced the token of a store that had been added later. Once that store was retired and left out of the topology, its first token was accepted.

**Cause.** The replicated list kept that token, and the configuration only hid it by having the same name.

**Fix.** The leader revokes each listed node token that its configuration has replaced. It already did so for a drained node's.

**Test.** `GrantsTest.onlyANodesTokenThatTheConfigurationShutsOutCountsAsReplaced` covers the choice of tokens. The tester's script showed the revocation on a cluster.

**Cost.** Such a node is shut out everywhere once a restarted member leads, and no longer by each node at its own restart.
