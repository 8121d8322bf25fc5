# A scrub failed while the authority was down (authority-13, operator-14)

## Found by

Two independent testers: of the authority, and of the operator's tools.

## How it showed

`scrub` exited with 5, though the manual says that it works without the authority.

## Cause

It waited for a barrier.

## Fix

If the barrier fails, the scrub goes by the fences that the node holds, unless the authority has disowned them. Each backup in the
answer has `scrubbed_through`, the last erasure that it is clean of, and the command prints that. The automatic scrub of a backup
that is set aside still waits for the barrier.

## Test

`BackupsTest.aScrubNeedsNoAuthorityAndSaysHowFarItGoes`.

## Cost

Without the authority, the scrub first waits for the barrier to fail.

## What failed

Nothing.
