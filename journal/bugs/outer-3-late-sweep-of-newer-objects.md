# A late deletion of newer objects could take a reopened subject's

Found by the developer of the hubs, from a lead, by reading. After `delete-newer-rows`, a hub removes every folder of the subject, and nothing kept the subject from being reopened meanwhile.

**Fix.** The hub announces that removal as it does a weaker store's call. The authority refuses it for a reopened subject, and refuses a reopening until it has ended.

**Cost.** If the hub dies during the removal, a reopening needs `cenotaph attest`.

**Test.** `ObjectSweeperTest.newerObjectsGoOnlyWhileTheAuthorityHoldsReopeningsBack`.
