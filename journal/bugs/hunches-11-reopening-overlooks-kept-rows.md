# hunches-11: a subject with kept rows is reopened

**Found** by an independent tester who followed up earlier leads. A new library began to report a kept row of a complete erasure. `reopen` passed, and the subject's writes then failed.

**Cause.** `ReopeningGuard` trusted the record of a fenced service.

**Fix.** It counts again in each. One that does not answer within 2 s is taken at its record, so a service that is down still blocks no reopening.

**Test.** `WeakerServicesTest.aReopeningCountsAFencedServicesKeptRowsAgain`.

**Cost.** A reopening asks every fenced service.
