# deploy-3: health showed nothing while the authority had no leader

## Found by

An independent tester of deployment.

## How it showed

With the Raft ports blocked, erasures got 503. Health listed no trouble, and every `/readyz` was 200.

## Cause

A member counted as serving once it had caught up, for as long as it ran.

## Fix

Members call each other twice a second (`Contact`). One that for five seconds has not led a group, nor had both appends and answers from its leader, is not ready. Health shows it as not serving, and raises `authority_out` if most are.

## Cost

Two small calls a second to each other member, for each group. Such a member still answers barriers.

## Test

`ContactTest`, `ClusterHealthTest.aMemberThatHearsNoLeaderDoesNotServe` and `SeatingTest.aNewcomerWhoseLogLeavesItOutGivesTheVoteThatIsNeeded`.
