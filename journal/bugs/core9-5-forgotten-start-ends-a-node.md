# A node exited as superseded under an authority on old disks

## Found by

An independent tester of the core.

## How it showed

A store node had restarted since the authority's snapshot. When that was put back, it halted with "Another process has started", though none had.

## Cause

The authority answers `SUPERSEDED` to a receipt from any incarnation but its newest, including a later one that it has forgotten. The node took that as final.

## Fix

Only a barrier ends an incarnation, and it does so only for an older one. The node repeats such a receipt until then, or until it has rejoined a recovered authority.

## Test

`RejoinTest.outlastsAnAuthorityThatForgotItsStart`, and the tester's script.

## Cost

An idle process that really was replaced exits at its next heartbeat, up to 500 ms later.

## What failed

Nothing else was built. Accepting the receipt was rejected, since its positions may be of a history that the authority lacks.
