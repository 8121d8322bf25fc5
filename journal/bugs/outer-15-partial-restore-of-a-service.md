# A partial restore shows a reopened subject's erased rows

It was a caveat in the manual, and is open. Rows that come back without `cenotaph_guard` lie under the new generation's guard.

The library sees a service's rows only through its `count`, `delete` and queries, which give the same for a new row. A fix needs a generation in every row and in each of those queries, which is another protocol. It was not built.

**Test.** `test_old_rows_that_are_restored_alone_stay_hidden` is expected to fail.
