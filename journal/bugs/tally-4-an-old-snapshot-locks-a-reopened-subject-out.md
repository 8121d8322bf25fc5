# tally-4: a write from an old snapshot locked a reopened subject out

**Found by** an independent tester of the fix of [localfence-9](../fence-at-the-commit.md), which had caused it. No release has it.

**How it showed.** On MySQL, a Java transaction read first and then wrote a reopened subject, while another write of hers committed in between. All her reads and writes then got 503 until `acceptRows`, in 3 runs of 3.

**Cause.** The tally is now taken in the write's own transaction. At `REPEATABLE READ` that count lacks the other write's rows, so they later passed for restored ones.

**Fix.** Under the guard's lock, a write reads the tally both from its snapshot and as it is now. If they differ, it adds the rows that it cannot see.

**Test.** `ServiceTest.aWriteFromAnOlderSnapshotTalliesTheRowsThatItCannotSee`.

**Cost.** Three more statements in a reopened subject's write. If a savepoint releases the guard, and another write then commits before this one, the tally can still be too low.
