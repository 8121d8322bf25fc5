# A counted bucket's export had a reopened subject's restored files

Found by the developer of the hubs, from a lead, by reading. The export covered all of the subject's folders, since older programs go on writing to the first. A restore puts erased objects there too.

**Fix.** The export fails on an object in an earlier folder, and names the way on. Leaving such objects out would have made a short export look whole. Their dates do not help, since a restored object gets a new one.

**Cost.** Such a subject cannot be exported until those objects are moved or deleted.

**Test.** `ReopenedSubjectsTest.aCountedBucketsExportFailsOnObjectsInAnErasedFolder`.
