# A recovery can make a late erasure look punctual

## Found by

The manual's own caveats.

## How it showed

An erasure that only store nodes had is dated from the recovery.

## Cause

A store's copy of the fence log has no times.

## Fix

**It is open.** The date should be shown as unknown, which changes the API and certificates, and was not built.

## Cost

None.

## Test

`LostFactsTest.anErasureThatOnlyAStoreHadIsNotDatedLaterThanItWas`, which is expected to fail.
