# A node that had been paused answered a revoked token

## Found by

An independent tester of requests, holds and files.

## How it showed

The token read a hold that was placed after its revocation.

## Cause

The token was checked against the node's old list, and the read then caught up.

## Fix

Every HTTP answer of the authority is withheld unless its token still stands after the read. A change is exempt, because the log has judged its token, and a 401 would hide that it took effect.

## Cost

One look-up in a map for each call.

## What was rejected or went wrong

Catching up before every call was rejected. It costs a round trip, and status calls must answer with no leader.

## Test

`LateTokensTest`
