# counsel-19: the preview hides a service's dates

**Found** by an independent tester of holds and proof. It said that dated rows are kept "until its owner deletes them".

**Cause.** `StoreReads.previewOf` left the date out.

**Fix.** It passes the date on.

**Test.** `ReopenedSubjectsTest.aPreviewGivesTheDateOfKeptRows`.

**Cost.** None.
