# idle-1: a restarted node's witness calls chased each other

## Found by

`cenotaph bench hubs`, whose idle hubs took 1.2 cores each after a restart. The patrol was blamed first, and then the JIT compiler.

## How it showed

After some restarts, a hub's `frames` thread and those of two members were busy for good. Thread dumps showed only `epoll_wait`. `strace` showed thousands of `Witness/Attest` calls a second.
No answer was wrong. Store nodes have the same code. No release had it.

## Cause

`Witness.regroup` makes one call to each member. The first call took up a newer member list, and so regrouped again, inside the loop. The outer loop then went on, and its remaining calls counted as part of the new grouping.
So two members had two calls each. A member answers a node's open call when another arrives, and each answer brought the next call.

## Fix

A call belongs to the grouping that its loop began in.

## Test

`WitnessTest.aMemberListThatIsLearntWhileTheCallsAreMadeLeavesOneToEachMember` saw five calls for three members.
