# A subject could not be exported if a thousand ids began with its own and an @

Suspected by an independent tester of buckets. The look for later generations' folders read one page, and failed if there were more.

**Fix.** It narrows the listing digit by digit, since SeaweedFS can skip keys between pages.

**Cost.** More requests for such a subject.

**Test.** `BucketListingTest.aThousandAddressesThatBeginWithAnIdHideNoneOfItsFolders`.
