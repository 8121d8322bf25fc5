# An export left out undated objects

Found by an independent tester of buckets. It succeeded if the subject also had a present one.

**Cause.** Only the last folder was looked at.

**Fix.** The export first counts an undated subject's earlier folders.

**Cost.** None.

**Test.** `BucketsTest.joiningDeletesNoObjectOfAReopenedSubjectUnasked`.
