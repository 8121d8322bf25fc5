# operator-9: a restore shut out the nodes that joined after its backup

## Found by

An independent tester of the operator's tools.

## How it showed

After a restore from a backup that predated a raise or a new replica, the first node refused the later nodes' tokens as soon as they
connected again.

## Cause

The recovery registered those nodes with no tokens or addresses. The first node knew them only from the authority's list, which the
recovered list replaced.

## Fix

`SurvivingTokens` takes the tokens and addresses from any disk or backup that has them, and else from the recovering node's
configuration. A store's list says only which nodes joined later. No token is taken from it.

## Test

`SurvivingTokensTest.aNodeThatJoinedAfterTheBackupKeepsItsTokenAndAddress`.
It fails under the mutant `recovery-forgets-newcomers`.

## Cost

None.

## What failed

The first fix passed the script for a raise and failed it for a replica. A replica's token must also name its primary, which the
configuration's grant does not.
