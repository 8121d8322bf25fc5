# `init --new-keys` failed on a damaged `keys.json`

## Found by

An independent tester, who saw it once.

## How it showed

With `keys.json` cut to 100 bytes, `init --new-keys` exited with 2 and named a JSON error. A plain `init` did the same, and named no way on.
Later, a file that parsed but had `"ca": {}` crashed `init`.

## Cause

New keys keep the seal key, and `init` parsed the old file to get it. If the file was deleted instead, the cluster lost its seal key without a word,
and with it the protection that a cluster of this release has against a store's made-up marks and revocations.
The CA and the tokens were first used while the bundles were being written, and nothing checked that the CA's key was its certificate's.

## Fix

A damaged file counts as a missing one: a plain `init` names `--new-keys`, and that goes on. The seal key then comes from the first sound `node.json` of an authority node under `hosts/`.
A file is damaged too if a trial certificate from its CA does not verify, or if a token or the seal key is empty. That is checked before anything is written.

## Test

`DeploymentTest.newKeysReplaceADamagedKeysFileAndKeepTheSealKey`, and `onlyAuthorityNodesGetTheSealKeyAndItNeverChanges`, which used to assert the loss of the key. Both fail without the fix, as do the eight edits of `aBadlyEditedKeysFileCountsAsDamaged`.

## Cost

If the bundles are gone too, the cluster goes on as one that 0.2.0 created, since `init` cannot tell the two apart.

## What failed

Nothing. A new seal key was rejected on paper, because a recovery would then disbelieve the stores' true marks and revocations.
