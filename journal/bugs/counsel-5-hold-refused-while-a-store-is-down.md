# counsel-5: a hold is refused while a store is down

**Found** by an independent tester of holds and proof. A built-in store, which can keep nothing, was down. The hold was refused, and PostgreSQL deleted the row on its date.

**Cause.** That of [counsel-2](counsel-2-lost-hold-cannot-be-placed-again.md).

**Fix.** The same.

**Test.** `KeptRowsHoldTest`, and `AgreeingViewsTest.everyViewAgrees`.

**Cost.** None.
