# A slow write leaves no tally

Found by an independent tester of the services' libraries. After a reopened subject's write of over 2 s, a restored row was shown as new.

**Cause.** Java took the tally in a later transaction, which gave up after 2 s.

**Fix.** [The last check](../fence-at-the-commit.md) takes it in the write's own transaction, after a flush and after the app's own callbacks.

**Test.** `SpringFenceTest.theTallyHasTheRowsThatAFlushOrALaterCallbackWrites`, and `sdk/fence-cases.json`, "the tally commits with the write".

**Cost.** The count is now part of the write.
