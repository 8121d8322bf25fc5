# One subject's subfolder blocks another's erasure

Found by an independent tester of the hubs, and still open. While the right prefix has at most 16 folders, `people/12/invoices/7/` keeps subject 7's erasure partial.

**Cause.** The [check for a prefix that is too short](bucket-with-a-wrong-prefix.md) sees the same listing in both cases.

**Why the check stays.** It names its remedy, `prefix_is_right`. Without it, a short prefix confirms erasures that deleted nothing. Skipping it once a sweep has removed something is unsafe, since uploads through a hub make folders under a wrong prefix too.

Judging by the folders' names is unsafe too. `people/12/invoices/7/` may be subject 12's subfolder, or subject 7's folder under tenant 12. The bucket is the same in both, and only the operator knows which it is.

**Test.** `BucketPrefixTest.aSubfolderThatIsNamedLikeAnotherSubjectDoesNotFailItsCount` is expected to fail.
