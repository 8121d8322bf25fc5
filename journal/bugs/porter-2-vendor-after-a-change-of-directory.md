# A vendor was passed over after a change of directory

Found by the developer of the hubs, from a lead. The directory was retired, a subject was erased, and a service that had been swept meanwhile was named the directory.

**Cause.** Its "no address" counted as proof that the vendor never knew the subject.

**Fix.** When an existing service becomes the directory, "no address" settles none of the erasures that a vendor has had open since it joined. This needs feature level 5. Refusing the retirement was rejected, since a directory could then never be replaced.

**Cost.** Each such erasure needs `cenotaph attest`.

**Test.** `DirectoryTest.aVendorIsNotPassedOverForAnAddressThatWasSweptWhileNoStoreWasTheDirectory` failed without the fix.
