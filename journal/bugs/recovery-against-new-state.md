# A recovery forgot two new kinds of state

Both were found by reading, before any release had them. Neither was reproduced on running processes.

## A call to a weaker store

The authority records each call that a hub makes to a counted or attested store, and reopens nobody while one is open. A recovery from an older backup lost that record. A late call could then have deleted a reopened person's new rows.

A recovery now counts as an open call for every earlier erasure, in each store that has ever been weaker. An operator ends it with `attest`, as for a call that timed out. The test is `TestimonyTest.eachRecoveryMayHaveForgottenACall`.

## The end of an only copy's move

After a recovery, any two copies are assumed to have committed together, so one running copy speaks for its pairs. But once an only copy has moved, the target commits alone. If the recovery knew only the earlier state, the source could have led with a shorter log.

A recovered shard of two copies now needs both. The test is `CoverageTest`.
