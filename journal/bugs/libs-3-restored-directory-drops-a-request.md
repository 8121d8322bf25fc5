# A restored directory settled an erasure that its vendor had not finished

Found by an independent tester of the libraries and services' restores. It became `not_checked` while the vendor was still `waiting`.

**Cause.** No address was taken to mean that there never was one.

**Fix.** From level 5, the authority refuses `not_checked` if the vendor was ever called for the erasure, or the directory was restored while it waited.

**Cost.** Such an erasure needs an attestation.

**Test.** `TestimonyTest.aVendorThatWasGivenAnAddressIsNotExcusedOnceTheDirectoryLosesIt`.
