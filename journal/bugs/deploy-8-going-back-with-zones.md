# deploy-8: a deployment with zones cannot go back to 0.3.0

## Who found it

An independent tester of deployments.

## What was seen

Release 0.3.0 refused the saved folders, with `unknown field "zone"`.

## Cause

The changelog said to copy the new bundles before the stop, so each node's saved folder already had the new `node.json`.

## Fix

The steps are now to stop, save every folder, and only then run `init` and copy the bundles.

## Cost

The stop is longer by that copy.

## Test

None in the project, since only the steps changed. The tester's script, which reads them from the changelog, passes.
