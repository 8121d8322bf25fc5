# deploy-7: after `node add`, the 0.3.0 Java client cannot read `app.json`

## Who found it

An independent tester of deployments. This bug is open.

## What was seen

The client said `unknown field "stores.0.roster"`. With its older file it follows the change.

## Cause

`app.json` has every field of `cluster.json`, and that client refuses a field that it does not know. Dropping the field is not enough, because later clients use it to make sense of the list of nodes.

## Test

`GrowthTest.theAppsFileHasNoFieldThatTheOldestClientRefuses` is expected to fail.
