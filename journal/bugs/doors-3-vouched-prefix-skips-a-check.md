# `prefix_is_right` also turned off the check for unencoded folders

Found by an independent tester of recent fixes. [That check](outer-8-unencoded-folder-counts-zero.md) shared the setting, and exports never made it.

**Fix.** It has its own setting, `ids_are_encoded`, and exports make it too.

**Test.** `BucketPrefixTest.aFolderWithAnIdThatWasNotEncodedIsNotCountedAsZero`.
