# A partial restore shows a reopened subject's erased rows

It was a caveat in the manual, and is partly fixed. Rows that come back without `cenotaph_guard` lie under the new generation's guard.

**Fix.** After each write for a reopened subject, the libraries store its number of rows beside the guards. On a SQL database they also store a digest of each key in its export, if that has under 500 rows.
If they later find more rows, or an unknown key, that subject's reads, writes and exports fail until the team calls `accept_rows`. Nothing is deleted. The subject's next erasure removes the digests.

A subject who was reopened before the store was fenced is covered from an answer of `new`, or from its first write in the fenced store. The library tells a fenced store from a weaker one by the gate's answer to a read.

**Cost.** A reopened subject's write takes two more counts and two pages of its export, and its read one of each. One that was reopened before the fence also takes a second call to the gate for each write. A row that a library of 0.4.0 adds during a rolling upgrade needs `accept_rows`.

**Still open.** A restored row that takes the place of a new one with the same key is missed. With 500 rows or more, no export, or a database that is not SQL, only a greater number of rows shows.

**What failed.** These were rejected on paper.

- A digest of the values would catch the first case. But a backfill or an export with a computed age changes values too, and would stop every reopened subject.
- A digest of the erased values would stop nobody wrongly. But it outlasts the erasure, and lets anyone test a guess at them.
- A generation in each row ends the bug. It needs a column in every table and a filter in every query of the team's, so no program written for 0.4.0 would have it. The PostgreSQL connector does this.

**Tests.** `test_old_rows_that_are_restored_alone_are_not_shown`, `test_nor_are_those_that_replace_as_many_new_ones_or_more` and `test_nor_those_of_a_subject_who_was_reopened_before_the_store_joined`. The second was seen to fail without the fix, on SQLite. TypeScript has the first two in one. `test_nor_one_that_has_a_new_rows_key` is expected to fail.
