# A revoked token went on working, and a new one was called invalid

Covers guards-5, authority-5, clients-3, emptied-authority-rejects-valid-token, and the first half of known-27.

## Found by

Independent testers of the guards, the erasure core, the clients and the connectors. known-27 came from this journal.

## How it showed

A call with a slow body erased 5,000 subjects, stored a blob and made an operator's token, 5 s after its own token was revoked. A node that
reached only its relay served a revoked token without end. A node that had been down when a token was made answered it `UNAUTHENTICATED`, so writes
ended `Invalid` and workers stopped.

## Cause

A token was checked once, before any wait. The token list travelled apart from the barriers, so a barrier could pass without it. And a node
treated a list of any age as complete.

## Fix

The token is checked where the effect happens: in the state machine for an operator's change, after a body, for each piece of an upload, and
when a write or an HTTP read leaves the gate. A barrier's reply carries any newer token list, which the node learns before the reply counts. A revocation
raises the roster, so a relay's word stops counting until the node has asked the authority.

A node that hears no majority answers a well-formed token that it does not know with a status that callers retry.

## Test

`HttpServerTest.aTokenThatIsRevokedWhileItsBodyArrivesStartsNothing`, `RevocationsTest`, and
`TokensTest.aNodeThatMissedTokenChangesNeitherDeniesTheNewTokenNorServesTheRevokedOne`.

## Cost

One map look-up for each batch of writes. After a revocation every relayed node asks the authority once. While a node is cut off, a wrong token gets 421 or 503
there instead of 401. A lease holder that is cut off still serves a revoked token until its lease ends.
