# One token revoked everyone who could cancel its request

## Found by

An independent tester who ran leads that had only been read.

## How it showed

Both other operators got 401, and the subject was erased after the grace period.

## Cause

Only the last operator's token was safe from revocation.

## Fix

If a revocation by another token leaves one person under the brakes, that person's waiting and later requests need an approval. A recovery keeps that from any history.

## Cost

It applies from feature level 5, so that a log of 0.4.0 replays as it did. One of only two operators who revokes the other must add a token to the configuration before they can erase again.

## What was rejected or went wrong

Refusing the revocation would protect a stolen token too. Requiring approvals after every revocation would punish the ordinary removal of someone who has left.

## Test

`BrakesTest.whoeverRevokesEveryOtherOperatorNeedsAnApproval`, `RecoveredBrakesTest.anOperatorWhomAnotherHistoryLeftAloneNeedsAnApproval`
