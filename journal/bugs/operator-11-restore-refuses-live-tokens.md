# operator-11: with every disk lost, `restore` accepted no operator's token

## Found by

An independent tester of the operator's tools.

## How it showed

The operator had made a token and revoked the first, as the manual says. `restore` refused both.

## Cause

The command checked the token against the emptied data folder, before it read the backup.

## Fix

The recovery checks it, against the configuration and every disk and backup, less every revocation that any source has.

## Test

`SurvivingTokensTest.anOperatorsTokenCountsIfADiskOrTheBackupHasItAndNobodyRevokedIt`.
It fails under the mutant `recovery-knows-only-configured-tokens`.

## Cost

A wrong token is refused only after the sources have been read.
