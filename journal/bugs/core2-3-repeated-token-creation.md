# The repeat of a token's creation got 409, and the token was lost

## Found by

An independent tester of the core.

## How it showed

A keyed `POST /v1/tokens` got 201, and its repeat at another node 409, though every sending is promised the first one's outcome.

## Cause

Each sending drew a new secret, whose hash went into the call's id. The authority keeps only the hash, so it could not give the first answer again.

## Fix

A token is now the HMAC-SHA-256 of a random salt and the call's idempotency key, keyed by its creator's `Authorization` header. The call's id leaves out the salt and the hash, and its outcome holds the salt that won.
So any node can make the token again, for the same caller with the same key and request, for as long as it keeps the outcome. No node keeps a token or a key, and a call with no key is given a random one.

## Test

`RepeatedCallsTest.aRepeatedCreationIsGivenTheSameTokenAndNoOtherCallIs`. `ConsoleAnswersTest` now expects the token where it expected the conflict.
`RepeatedCallsTest.theFilesAndARevokedTokenDoNotGiveTheTokensThatItCreated` fails if the key is left out.

## Cost

The authority's files, an operator's token and a call's key together give the token that the call created. The command line and the console draw keys of over 120 random bits.

## What failed

The first fix kept the 409 and wrote it into the manual. Making the token from the idempotency key and the creator's token alone was rejected on paper: a leaked token and a weak key would give it away, with no access to any node.

The second left the key out, so the files and a revoked token were enough. Dropping the salts when their creator is revoked would have left them in the log and in backups.

## What was left in 0.3.0

A caller's own key that can be guessed, or that leaks too. While any node must answer a repeat, whoever has
the whole request and a node's files from before the revocation can start that node and ask it. Refusing short keys would not tell a random key from a long, guessable one.

## The end of it

The first fix was the right one. A secret that can be shown twice can be worked out by whoever holds the inputs, and two more fixes only changed what those were. In 0.4.0 a token is random again, the salts
are gone, and a repeat gets 409 with what to do. A lost answer costs one revocation. The test is `RepeatedCallsTest.aTokenIsShownOnlyToTheSendingThatCreatedIt`.
