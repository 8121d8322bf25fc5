# counsel-9: after a recovery, an unanswered erasure counts as answered in time

**Found** by an independent tester of holds and proof. One store confirmed before a recovery and the other after it. The first had yet to confirm again, and the signed report said `answered_in_time`.

**Cause.** A recovery's doubt made the store pending, and left no gap in the record.

**Fix.** From level 7 a recovery dates its doubt, and each confirmation its end. See [one state](../one-state.md).

**Test.** `FirstDatesTest`.

**Cost.** One record for each range that a copy confirms again.
