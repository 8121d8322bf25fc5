# The repeat of a token's creation got 409, and the token was lost

## Found by

An independent tester of the core.

## How it showed

A keyed `POST /v1/tokens` got 201, and its repeat at another node 409, though every sending is promised the first one's outcome.

## Cause

Each sending drew a new secret, whose hash went into the call's id. The authority keeps only the hash, so it could not give the first answer again.

## Fix

A token is now the HMAC-SHA-256 of a random salt, keyed by its creator's `Authorization` header. The call's id leaves out the salt and the hash, and its outcome holds the salt that won.
So any node can make the token again, for the same caller with the same key and request, for as long as it keeps the outcome. No node keeps a token.

## Test

`RepeatedCallsTest.aRepeatedCreationIsGivenTheSameTokenAndNoOtherCallIs`. `ConsoleAnswersTest` now expects the token where it expected the conflict.

## Cost

Someone who has both the authority's files and an operator's token, even a revoked one, can work out the tokens that this operator created while their salts are still in the log or the outcomes. Either alone gives nothing.

## What failed

The first fix kept the 409 and wrote it into the manual. Making the token from the idempotency key and the creator's token alone was rejected on paper: a leaked token and a weak key would give it away, with no access to any node.

## Still open

The leak under Cost. `RepeatedCallsTest.theFilesAndARevokedTokenDoNotGiveTheTokensThatItCreated` derives a token from a snapshot, and is expected to fail. No fix was
tried. Dropping the salts when their creator is revoked would leave them in the log and in backups.
