# A read checks the primary and queries a replica

Found by an independent tester of the services' libraries. Spring's `fence.read` gave a reopened subject's erased row from a standby that was behind.

**Cause.** The guard was checked on one connection, and the query ran on another.

**Fix.** Above generation 1, the check and the query run in one Spring transaction. At generation 1 the subject has never been erased, so the query may go anywhere.

**Test.** `SpringFenceTest.aReopenedSubjectsGuardAndRowsComeFromOneServer`.

**Cost.** A reopened subject's read is checked twice.
