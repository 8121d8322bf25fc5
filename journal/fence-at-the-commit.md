# The fence at the commit

Java's fence locked the guard once, and took that lock to last. A rollback to a savepoint and a caught deadlock both release it, and the transaction goes on (localfence-1, 2 and 25). The tally was taken in a later transaction, which could give up or race (localfence-9 and 22).

| Option | Verdict |
|---|---|
| Fence again after each rollback to a savepoint | It misses the caught deadlock, of which Spring hears nothing. |
| Forbid `NESTED`, and say not to catch errors | It is a warning, and apps do both. |
| **Lock each guard again as the last step** | Chosen. If the guard still has the fence's value, no sweep has passed, and the new lock holds the next one off. |

The same statement reads the epoch, the server and `guarded`, and the tally is taken there. TypeScript makes no last check: it begins its own transactions on PostgreSQL, where a caught error can only roll back, and it already notices that.

`Service.fence` is gone, because a call that returns before the work cannot check the commit. Keeping it would have kept the bugs for its callers.

The first plan was to check in Spring's `beforeCommit` alone. But an app's own `BEFORE_COMMIT` listener runs later, and its rows would exceed the tally and fail the subject's reads. `beforeCompletion` swallows exceptions. So a listener of the transaction manager checks once more, if there is a tally or a later `write`. The plan was also to stop dropping the tally during a write, but the write's own rows would then fail a read inside it.

## Cost

A write takes one more round trip: two statements of the library's instead of one.

`BusySubjectBench` has sixteen writers of one subject, each inserting two rows. These are the medians of six rounds, as shares of the unfenced rate, on four cores that other tests were using. Rounds differed by up to 20 points with the check, and by more without it.

| Server | Without the last check | With it | With an exclusive lock |
|---|---|---|---|
| PostgreSQL | 46% | 33% | 6% |
| MySQL | 50% | 33% | 7% |
| MariaDB | 60% | 38% | 10% |

So the check costs about a third of the rate of the smallest writes when the CPU is the limit. The 68% of 0.6.0 was measured on eight cores, and is not comparable.

## What went wrong

With the last check, `check-service` passed the open transactions of two Python databases that take no lock. Its pause came before the check, which then saw the tombstone, and left only a gap that the test could not hit. The test route now pauses after the check.
