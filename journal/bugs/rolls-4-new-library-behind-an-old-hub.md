# Behind a hub of 0.4.0, the new libraries still deleted live rows

Found by an independent tester of upgrades. The libraries read a missing `undated` as false, so [services-1](services-1-library-write-deletes-live-rows.md) lasted until the hubs were upgraded.

**Fix.** Both read it as true, for writes and reads.

**Cost.** Behind an old hub, a reopened subject's restored rows fail that subject's calls until they are swept. The new libraries need the new `check-service`.

**Test.** `test_a_hub_that_does_not_date_rows_lets_none_be_deleted`, and its like in TypeScript.
