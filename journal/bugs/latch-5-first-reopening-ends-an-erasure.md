# A first reopening ended an erasure that was never carried out

An independent tester of the fixes to services found it. After a total loss, Ann was reopened before `hold confirm`. A counted store kept her erased row, and her export showed it.

Another tester found the same bug at the same time. [oath-2](oath-2-new-reopening-skips-its-wait.md) has its cause, fix, cost and test.
