# An erasure completes beside a table that a service forgot

It was a caveat in the manual, and is partly fixed. The service's `delete` and `count` both leave the table out.

**Fix.** When `count` gives zero, the libraries read the catalogue and search the tables that its statements do not name. They choose columns by name, and by whether a sample holds a known subject. A row that they find counts, and the log names its column. This needs no setting.

**Cost.** Each count reads a sample of every other table. A table that holds erased ids on purpose keeps erasures partial until it is listed in `kept`.

**Still open.** A column of numeric ids under a name that `count` does not use looks like any other numbers. Ids inside JSON, in another schema or in a database that is not SQL are missed too.

**What failed.** Two designs were rejected on paper. An optional list of tables protects nobody by default. Searching every column scans whole tables at each erasure, and finds any small number somewhere.

**Tests.** `test_no_erasure_completes_beside_a_forgotten_table` was the expected failure, and now runs on all three databases. TypeScript has its like. `test_a_number_is_found_under_a_name_that_count_does_not_use` is expected to fail.
