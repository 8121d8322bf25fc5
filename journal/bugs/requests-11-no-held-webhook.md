# A hold during the grace period sent no `erasure.held`

## Found by

An independent tester of requests, holds and files.

## How it showed

The endpoint's last message promised a start that never came.

## Cause

Only a new request was announced as held.

## Fix

A subject's first hold announces each request that waits for them.

## Cost

It applies from feature level 5, so that a log of 0.4.0 replays as it did.

## Test

`BrakesTest.aWaitingRequestsFirstHoldIsAnnounced`
