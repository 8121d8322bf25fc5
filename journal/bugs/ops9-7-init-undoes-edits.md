# ops9-7: `init` undid the edits that the manual asked for

## Found by

An independent tester of the operator's tools.

## How it showed

A lease had been removed from `node.json`, or a rescue token added. After the next `init` and copy of the bundles, the lease was back and the token got 401.

## Cause

`init` wrote each file from the topology and `keys.json` alone, and the manual did not say which copy of `node.json` to edit.

## Fix

`init` keeps the tokens that were added to a bundle. It refuses, before it writes, if a bundle's lease was edited and the topology disagrees.
The manual sends leases through the topology and tokens through the bundles.

## Test

`DeploymentTest.aTokenThatWasAddedToABundleIsKept` and `aLeaseThatWasTakenOutOfABundleDoesNotComeBack`, which failed before the fix.

## Cost

`init` never sees a host, so an edit made there alone is still replaced by the operator's own copy. The changelog has the step for those who made one.

## What failed

Nothing.
