# reports-6: a removed first member never ended, and said that it was ready

## Found by

An independent tester of changes of the authority's members.

## How it showed

A hung member was removed, and the others restarted with new bundles. When it woke it answered 200 to `/readyz` and 503 to everything else.

## Cause

Only the files had a first member's token, so it could no longer ask for the list. Readiness never ended.

## Fix

From feature level 5, a removal puts the member's token hash in the list. A removed member's token now opens no gRPC call but the one that gives the list. Readiness [needs a leader](deploy-3-health-misses-a-lost-leader.md).

## Cost

One field in the log. Below level 5 such a node keeps running, but is not ready.

## What failed, and what is left

Recording the hashes at the first start would miss existing clusters, and would revive a token that `--new-keys` had replaced.

## Test

`MemberListTest.aRemovedFirstMemberKeepsTheTokenByWhichItCanHearOfThat` and `AuthorityFollowersTest.aRemovedMembersTokenOpensOnlyTheCallThatTellsOfItsRemoval`.
