# hunches-9: a vendor erases a subject whose hold was confirmed

**Found** by an independent tester who followed up earlier leads. Ann and Bob shared an address. A hold on Bob came while the call for Ann was on its way, and said that it kept him.

**Cause.** The hub asked about sharers once, before it announced the call, and the authority forgot them.

**Fix.** The call is announced with its sharers, so a hold either stops it or learns of it, and then names the vendor. See [the rule](../leave-before-acting.md).

**Test.** `DirectoryTest.aHoldThatIsTooLateForAVendorSaysSo`.

**Cost.** From level 7, one record for each sharer of a call.
