# Adding a table to `count` blocked reopened subjects

Found by an independent tester of recent fixes. A reopened subject with rows in that table got `Unavailable` until the team called `accept_rows`. Nothing is lost.

**Cause.** The [check for restored rows](outer-15-partial-restore-of-a-service.md) compared the new `count` with a number that the old one gave.

**Fix.** The number is stored under a digest of the tables that `count` names, and is ignored under another digest.

**Cost.** After such a change, a subject is unchecked until its next write. A wider view or condition still needs `accept_rows`.

**Test.** `test_a_wider_count_is_not_taken_for_a_restore` failed without the fix.
