# Erasing a subject that is named like another store's prefix emptied that store

Suspected by an independent tester of buckets. Only `store add` on one machine checked for overlaps, and it compared endpoints as text.

**Fix.** Each hub compares all of its files by the bucket's name. It leaves a subject's folder alone if another store's prefix lies inside it and has objects on this server (`InnerStores`).

**Cost.** That subject's erasure stays partial until the prefixes are apart.

**Test.** `BucketPrefixTest.aSubjectThatIsNamedLikeAnotherStoresPrefixTakesNoneOfItsObjects`.
