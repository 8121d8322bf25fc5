# A vendor erased a person who was under a legal hold

Found by an independent tester of services and vendors. A held customer and her device shared an address. The device's erasure gave that address to a vendor, which deleted all her records.

**Cause.** Nobody asked who else had the address.

**Fix.** The hub resolves each identifier before the call, and names the other live subjects to the authority. The call waits while one of them is held. This needs feature level 5.

**Cost.** One more look-up for each identifier, and a commit if it is shared. A live subject with no hold does not stop the call, since the erased person's records lie under the same address.

**Test.** `DirectoryTest.aVendorIsNotGivenAnAddressThatAHeldSubjectShares`.
