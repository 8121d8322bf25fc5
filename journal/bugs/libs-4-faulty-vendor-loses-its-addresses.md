# The directory was swept while a vendor lacked `--needs`

Found by an independent tester of the libraries and services' restores. The vendor was never told of those erasures.

**Cause.** The directory waited only for needs that an operator had allowed.

**Fix.** From level 5, it also waits for an attested store that has that fault, or has never answered.

**Cost.** A new vendor that is down delays the directory's sweeps.

**Test.** `TestimonyTest.theDirectoryWaitsForAVendorThatHasYetToAnswerWithoutIdentifiers`.
