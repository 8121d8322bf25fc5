# A vendor was asked to erase the empty address

Found by an independent tester of the libraries and services' restores. A blank field in the directory reached the vendor.

**Cause.** Only nulls were dropped.

**Fix.** Blank strings and empty lists are dropped too.

**Cost.** None.

**Test.** `IdentifiersTest.aBlankAddressIsNoAddress`.
