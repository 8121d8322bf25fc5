# A cursor listed other subjects' names

Found by an independent tester of buckets. Ann's cursor in Zoe's list gave an erased subject's file name.

**Cause.** The cursor went to the server as it was, and no key was checked.

**Fix.** A cursor names its folder, and a listing with a key outside its prefix fails.

**Cost.** Cursors of 0.4.0 get 400.

**Test.** `BucketListingTest.aCursorServesOnlyItsOwnSubject`.
