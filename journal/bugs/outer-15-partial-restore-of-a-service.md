# A partial restore shows a reopened subject's erased rows

It was a caveat in the manual, and is partly fixed. Rows that come back without `cenotaph_guard` lie under the new generation's guard.

**Fix.** After each write for a reopened subject, the libraries store its number of rows beside the guards. If they later find more, that subject's reads, writes and exports fail until the team calls `accept_rows`. Nothing is deleted.

**Cost.** A reopened subject's write takes two more counts, and its read one. A row that a library of 0.4.0 adds during a rolling upgrade also needs `accept_rows`.

**Still open.** A restore that leaves no more rows than before is missed. So is any restore for a subject who was reopened before the store was fenced, since other writers may have added rows.
Failing on fewer rows would stop every service that expires rows by itself. The library sees rows only through the service's `count`, which gives the same for an old row and a new one. The rest needs a generation in each row, which is another protocol.

**Tests.** `test_old_rows_that_are_restored_alone_are_not_shown`, and its like in TypeScript. `test_nor_are_those_that_replace_as_many_new_ones` is expected to fail.
