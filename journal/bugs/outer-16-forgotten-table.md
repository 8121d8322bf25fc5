# An erasure completes beside a table that a service forgot

It was a caveat in the manual, and is partly fixed. The service's `delete` and `count` both leave the table out.

**Fix.** When `count` gives zero, the libraries read the catalogue and search the tables that its statements do not name, in PostgreSQL's other schemas too. They choose columns by name, by foreign key, and by whether a sample holds a known subject, alone or in JSON. A row that they find counts, and the log names its column. This needs no setting.

**Cost.** Each count reads a sample of every other table, and scans a table whose JSON holds subjects. A table that holds erased ids on purpose keeps erasures partial until it is listed in `kept`.

**Still open.** A column of numeric ids is missed if it has no foreign key, and a name that `count` does not use. So are ids that no sample shows, ids that JSON has escaped or has as names of fields, and a database that is not SQL.

**Why the numbers cannot be found.** Take `letters (sent_to)` with the value 7, and `shoes (size)` with the value 7. Only their names differ. The first must keep the erasure of subject 7 partial, and the second must not. Only the team knows which is which.

**What failed.** Three designs were rejected on paper. An optional list of tables protects nobody by default. A required one stops every program written for 0.4.0. Searching every column scans whole tables at each erasure, and finds any small number somewhere.

**Tests.** `test_no_erasure_completes_beside_a_forgotten_table`, `test_a_foreign_key_shows_which_numbers_are_subjects`, `test_ids_are_found_in_json` and `test_other_schemas_are_searched_unless_they_have_guards`. The second and third were seen to fail without the fix, on SQLite. TypeScript has their like. `test_a_number_is_found_under_a_name_that_count_does_not_use` is expected to fail.
