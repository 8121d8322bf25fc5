# An erasure that few nodes witnessed can be forgotten

## Found by

The model of the witnesses, and a review of the design.

## How it showed

With most store nodes down, an erasure is acknowledged. Those nodes later vouch for old authority disks.

## Cause

An erasure does not wait for nodes that are down. Moves, splits and declarations waited for no witness at all.

## Fix

Those three now wait, and `Access.needsWitnesses` has no default branch. **The rest is open.**

## Cost

An order to move or split waits for one more sync.

## What failed

Two fixes were weighed, and neither was built. Waiting for half of the nodes stops every erasure while a small cluster's only store is down. Needing every node to vouch makes one dead node block each restart.

## Test

`WitnessesTest.oldDisksDoNotForgetAnErasureThatOneNodeOfThreeWitnessed`, which is expected to fail.
