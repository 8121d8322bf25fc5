# Some allowed names always got 503

Found by an independent tester of buckets. They were long, or those of subfolders.

**Cause.** The server's refusal was taken for a passing fault.

**Fix.** Both get 400. A long name is still tried, since other servers take it.

**Cost.** None.

**Test.** `BucketListingTest.aNameThatTheServerCannotKeepIsRefusedAndAFolderIsNoObject`.
