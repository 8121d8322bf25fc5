# operator-23: a recovery trusted fence logs that were put back

**Found by** an independent tester of the operator's tools.

**How it showed.** Every machine was restored from snapshots, with its spool left alone and no archive. `recover` left the stores open, and an erased subject was read and written.

**Cause.** A node vouched by its mark, which is in the spool. Nothing checked that its fence log reached as far.

**Fix.** A mark carries the head of the fence log, and the stores stay closed unless some source has that head. See [What a mark vouches for](../what-a-mark-vouches-for.md).

**Test.** `LostFactsTest.aMarkDoesNotVouchForAFenceLogThatWasPutBack`.
