# An upgrade replaced the signing key unannounced

## Found by

An independent tester of the fixes to archives and keys.

## How it showed

A cluster of 0.4.0 had removed a member. After the upgrade, the auditors' key file rejected new certificates.

## Cause

The fix of open-23 replaces the key after any removal for which it finds no rotation of its own. 0.4.0 recorded none.

## Fix

The replacement is meant, since the removed member may still have the key. The changelog now gives the step. The tester's script requires the old key, and so still fails.

## Cost

Auditors of such a cluster need the new key file.

## Test

`ReplacedKeysTest.aRemovedMembersKeySignsNothingMore`.
