# quorum-5: `--ca-key` refused the output of `openssl ecparam -genkey`

## Found by

An independent tester of deployments.

## How it showed

The message spoke of a password.

## Cause

That file names the curve before the key, and only its first item was read.

## Fix

The reader passes over the name of a curve.

## Cost

None.

## Test

`CaChangeTest.aKeyMayFollowTheNameOfItsCurve`.
