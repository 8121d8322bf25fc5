# known-32: on a host's bundle, `up --wait` waited for stores that had found old disks

## Found by

The project's fault tests on separate machines. The other two parts of known-32 are not covered here.

## How it showed

`up --wait` went on waiting, where on one machine it says that the authority's disks are old. It was not run again before the fix.

## Cause

It asked `/v1/status` with the operator's token, which a bundle does not hold.

## Fix

`/readyz`, which needs no token, says that a node is diverged, and `up` asks that.

## Test

`RecoveredHoldsTest.oldDisksThatLackOnlyAHoldEraseNobodyUntilTheyAreRecovered` checks `up`, and the answer to a caller with no token.

## Cost

Anyone who can reach a node's port can learn that it is diverged.
