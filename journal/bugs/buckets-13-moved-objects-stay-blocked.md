# Moved objects left their subject blocked with no reason

Found by an independent tester of buckets. The status still said to move them.

**Cause.** A move leaves versions and delete markers.

**Fix.** The status and the manual say to remove those. The hub does not, since it cannot know that each was copied.

**Cost.** None.

**Test.** `ObjectSweeperTest.objectsThatWereCalledNewMustLeaveNoVersionBehind`.
