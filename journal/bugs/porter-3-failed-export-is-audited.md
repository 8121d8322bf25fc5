# An export that a store failed was audited as made

Found by an independent tester of the libraries. While a service failed, one export left a `subject_exported` event for each try, though nothing was delivered.

**Cause.** The event was written before the stores were probed.

**Fix.** The probes come first. The event still precedes the first row, so an export that fails later has one.

**Cost.** None.

**Test.** `WeakerServicesTest.anExportThatAStoreFailsAtOnceIsNotRecordedAsMade` found three events without the fix.
