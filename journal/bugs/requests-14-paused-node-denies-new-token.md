# A node that had been paused called a new token invalid

## Found by

An independent tester of requests, holds and files.

## How it showed

A valid token got 401 from a follower that had just resumed.

## Cause

A node took its open streams as proof that its list was current, but they stay open through a pause.

## Fix

Before any node calls a well-formed token invalid, it fetches the lists of a majority afresh. That covers store nodes, HTTP, gRPC and frames.

## Cost

A wrong token that is well formed waits about 50 ms for its 401. All such callers share at most 20 rounds a second.

## Test

`TokenFollowerTest`
