# hunches-7: replacing members hid a lost write

**Found by** an independent tester who tried the leads of earlier rounds.

**How it showed.** An only copy's disk went back by one write. While it was down, both members that had heard of the write were replaced. The copy then served the older value, with no alert.

**Cause.** The marks of commits are each member's own. A new member had none, and a removal handed none over.

**Fix.** Before a change of members ends, the leader gathers the marks from a majority, and has a majority sync them all (`CommitHandOver`). A majority of one list meets each majority of the next, so that holds through any number of changes.

A member that was down when a loss was put on record still has that mark, and a merge would spread it. So each member keeps the checksums of the last eight lost marks of a copy, and a merge drops those everywhere. Whole marks would not fit the copy's sector.

Replicating the marks would cost a Raft commit for each barrier. Letting only the new member fetch them would put a call on its path to serving.

**Test.** `CommitMemoryTest.aMergeKeepsTheFurthestMarkOfEachEpochThroughARestart` and `aMergeRevivesNoLossThatIsOnRecord`, and `HandOverTest`.

**Cost.** Two calls to each member, and a sync, for each change of members. A member that does not answer delays it by up to four seconds. It needs feature level 7, since 0.6.0 lacks the call.
