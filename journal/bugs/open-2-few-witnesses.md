# An erasure that few nodes witnessed could be forgotten

## Found by

The model of the witnesses, and a review of the design.

## How it showed

With most store nodes down, an erasure was acknowledged. Those nodes later vouched for old authority disks.

## Cause

An erasure did not wait for nodes that were down, so its witnesses and the nodes that vouched need not overlap. Moves, splits and declarations waited for no witness at all.

## Fix

An acknowledgement needs half of the store nodes, or every node outside one store, or most members' archives. A restart needs more than half of the nodes, of at least two stores, and most archives.
Each set of the first kind meets the second (`Quorums`). Otherwise the caller gets 503, and the change is in force. Retirements, write-offs and `hold confirm` are exempt, since they are how an operator gets out of that.

The first fix still asked a cluster with one store for no witness, so that erasures were acknowledged while that store was down. Nothing outside the authority's disks then knew of them.
Putting those disks back left every byte as in a run with no erasure, so only withholding the acknowledgement can help. Such a cluster now needs half of its nodes, or an archive.
The erasure is still in force, is shown as partial, and is retried.

That alone would have made a second agent useless in such a cluster. So there it counts as a node, both as a witness and at a restart.
A member knows of it from its `node.json`, so one that is started with a file from before that agent existed does not wait for it.

## Cost

With no archive, erasures get 503 after 3 to 5 s while more than half of the nodes are down, in two or more stores. Two dead first agents can be that, though their standbys serve.
In a cluster of two stores, a restart of the whole authority needs a node of each, or `hold confirm`. Members of 0.4.0 keep the old rule for vouching.
With one store and no archive, every erasure gets 503 while that store is down, and a restart of the whole authority needs both of its agents. All the hubs count as one store.

## What failed

Requiring half of the nodes was rejected, since one large store would stop erasures. Requiring every node to vouch would let one dead node block each restart.

`OldDisksTest` once had current disks serve with exactly half of the nodes down. That cannot come back. Take stores A and B. While A is down, the disks are copied. B then dies, A returns and witnesses an erasure, A dies, the copy is put back, and B returns.
B and the disks are as they were when A was first down, so whatever served then would serve the erased subject now.

## Test

`WitnessesTest.oldDisksDoNotForgetAnErasureThatOneNodeOfThreeWitnessed`, which was expected to fail, and the cases after it. `noErasureIsAcknowledgedWhileTheOnlyStoreIsDown` replaces the expected failure for one store.
`RedisFaultsTest`, `PostgresFaultsTest` and `PostgresTest` erase while their only agent is dead. Their clusters now have an archive, and their assertions are unchanged.
