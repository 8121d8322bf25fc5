# Adding a table to `count` blocks reopened subjects

Found by an independent tester of recent fixes, and still open. A reopened subject with rows in that table gets `Unavailable` until the team calls `accept_rows`. Nothing is lost.

**Cause.** The [check for restored rows](outer-15-partial-restore-of-a-service.md) compares the new `count` with a number that the old one gave.

**Left to try.** The number could be stored with a digest of the tables that `count` reads, and be ignored under another digest. There was no time to build that.

**Test.** `test_a_wider_count_is_not_taken_for_a_restore` is expected to fail.
