# `init --new-keys` failed on a damaged `keys.json`

## Found by

An independent tester, who saw it once.

## How it showed

With `keys.json` cut to 100 bytes, `init --new-keys` exited with 2 and named a JSON error. A plain `init` did the same, and named no way on.

## Cause

New keys keep the seal key, and `init` parsed the old file to get it. If the file was deleted instead, the cluster lost its seal key without a word,
and with it the protection that a cluster of this release has against a store's made-up marks and revocations.

## Fix

A damaged file counts as a missing one: a plain `init` names `--new-keys`, and that goes on. The seal key then comes from the first sound `node.json` of an authority node under `hosts/`.

## Test

`DeploymentTest.newKeysReplaceADamagedKeysFileAndKeepTheSealKey`, and `onlyAuthorityNodesGetTheSealKeyAndItNeverChanges`, which used to assert the loss of the key. Both fail without the fix.

## Cost

If the bundles are gone too, the cluster goes on as one that 0.2.0 created, since `init` cannot tell the two apart.

## What failed

Nothing. A new seal key was rejected on paper, because a recovery would then disbelieve the stores' true marks and revocations.
