# An older folder with an unencoded id counted as zero

It was a caveat in the manual. The erasure of `shop/7` completed while `people/shop/7/` had objects.

**Fix.** A count of zero fails if the unencoded folder has objects. It deletes nothing there, since that may be a subfolder of `shop`. A name that is exactly another subject's folder, like `ann@3`, cannot be told from it and is not checked.

**Cost.** One more listing for such an id.

**Test.** `BucketPrefixTest.aFolderWithAnIdThatWasNotEncodedIsNotCountedAsZero`.
