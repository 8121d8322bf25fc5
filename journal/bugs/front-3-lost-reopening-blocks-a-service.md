# After a lost reopening, a fenced service blocked the subject for good

Found by an independent tester of services and vendors. A recovery had forgotten Ann's reopening. Her erasure stayed partial, and both `reopen` and `delete-newer-rows` were refused.

**Cause.** The hub took a guard above the tombstone for the service's fault.

**Fix.** Rows under a guard that is at most eight above a standing tombstone are newer rows, as in a bucket. `reopen` makes them live, and `delete-newer-rows` deletes them in an announced call.

**Cost.** The protocol lowers no guard. If a later erasure was forgotten too, the subject's writes fail until it is repeated.

**Tests.** `SweeperTest.rowsFromAForgottenReopeningCountAndGoOnlyOnAnOrder`. The case before it now uses a guard of 99, where it used 3.
