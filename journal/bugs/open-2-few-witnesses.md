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

**One case is open.** The brief has erasures go on while one store is down. If that is the only store and there is no archive, nothing outside the authority's disks can learn of the erasure.
Putting those disks back then leaves every byte as in a run with no erasure. All the hubs count as one store here.
Withholding the acknowledgement there remains to be tried. It would give every erasure 503 while that one store is down.

## Cost

With no archive, erasures get 503 after 3 to 5 s while more than half of the nodes are down, in two or more stores. Two dead first agents can be that, though their standbys serve.
In a cluster of two stores, a restart of the whole authority needs a node of each, or `hold confirm`. Members of 0.4.0 keep the old rule for vouching.

## What failed

Requiring half of the nodes was rejected, since one large store would stop erasures. Requiring every node to vouch would let one dead node block each restart.

`OldDisksTest` once had current disks serve with exactly half of the nodes down. That cannot come back. Take stores A and B. While A is down, the disks are copied. B then dies, A returns and witnesses an erasure, A dies, the copy is put back, and B returns.
B and the disks are as they were when A was first down, so whatever served then would serve the erased subject now.

## Test

`WitnessesTest.oldDisksDoNotForgetAnErasureThatOneNodeOfThreeWitnessed`, which was expected to fail, and the cases after it. `norOneThatWasMadeWhileTheOnlyStoreWasDown` is expected to fail.
