# objects-1: a counted bucket never swept a large subject that was restored

**Found by** an independent tester of S3 and Redis.

**How it showed.** A subject had 60,000 files, and a page of a listing took 200 ms. After a restore the erasure stayed settled with every file there. If the bucket joined later, the erasure stayed partial and nothing was deleted.

**Cause.** The patrol, a recheck and the first sweep of an earlier erasure each count before anything is deleted. The count listed every page, and had 10 s.

**Fix.** Those callers only ask whether there is any row, so they let the store stop at 1,000, as a fenced bucket already did. The check that a long sweep's count falls skips a count that stopped there.

**Test.** `UnfencedSweeperTest.aSubjectThatIsTooLargeToCountIsStillFoundAndSwept`.

**Cost.** A lapse or a recheck in a counted bucket reports at most 1,000 rows. A server that ignores deletions of a larger subject shows no error, though the erasure stays partial. A preview still lists everything, since it has no way to say "at least".
