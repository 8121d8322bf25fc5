# One malformed write kept other unanswered writes from the audit log

Found by an independent tester of recent fixes. A write with generation -1 was [saved](open-26-refusals-that-no-hub-sees.md) while no hub answered.

**Cause.** A hub refuses a whole batch for one such write, and the batch was tried again for ever.

**Fix.** The libraries save only writes whose generation a hub accepts. A hub that is up records no event for the others either.

**Cost.** None.

**Tests.** `test_a_write_that_reached_no_hub_is_audited_later`, and its like in TypeScript.
