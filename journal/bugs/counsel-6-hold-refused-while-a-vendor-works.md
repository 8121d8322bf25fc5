# counsel-6: a hold is refused while a vendor is at work

**Found** by an independent tester of holds and proof. The directory waited for a vendor, and so the hold was refused, perhaps for weeks.

**Cause.** That of [counsel-2](counsel-2-lost-hold-cannot-be-placed-again.md).

**Fix.** The same.

**Test.** `KeptRowsHoldTest`.

**Cost.** None.
