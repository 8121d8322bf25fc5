# counsel-2: after a disaster, a lost hold cannot be placed again

**Found** by an independent tester of holds and proof. After a restore from an old backup, `hold place` was refused because a lost store was pending. `hold confirm` then deleted the held row.

**Cause.** `KeptRowsHold` refused while any fenced store was pending, and a recovery makes them all pending.

**Fix.** A hold is accepted whenever it may save a row, and always while the holds are unconfirmed. Its answer names what it may not save. See [the rule](../leave-before-acting.md).

**Test.** `KeptRowsHoldTest`.

**Cost.** A hold can be placed that saves nothing.
