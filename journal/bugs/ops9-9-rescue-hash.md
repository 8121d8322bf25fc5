# ops9-9: a rescue token that was added as the manual said got 401

## Found by

An independent tester of the operator's tools, who also saw once that `token create --stores ,` made a writer with no limit.

## How it showed

The nodes started and listed the token, but refused it.

## Cause

The manual said to paste the output of `sha256sum`, which ends in two spaces and a hyphen. In the other case, a list of no stores means all of them.

## Fix

The manual's command prints only the hash. `--stores` must name a store.

## Test

`CenotaphTest.aLimitThatNamesNoStoreGivesNoToken`, which failed before the fix. The manual's command has none.

## Cost

None.

## What failed

Having nodes drop the ending was considered. It would bring such a token to life at the upgrade, even one that had been revoked under its mangled hash.
