# The report called a request with no date answered in time

A recovery of the authority found two erasures only in the stores, so their dates were lost. The signed report left `received_at` and `due_at` empty, and still counted both as `answered_in_time`.
It had compared the answer with a due date that runs from the recovery, which a late request would meet too.

Such a request is now `undated` until an operator sets its due date. `AuthorityBackupTest.anOldBackupGainsAllThatTheStoresSawAndOldDataStaysHidden` checks that.
