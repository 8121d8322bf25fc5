# A second parameter in `count` blocks a numeric subject's erasure

Found by an independent tester of recent fixes, and still open. With `tenant_id = ?` in `count`, a row of tenant 7 in another table keeps subject 7's erasure partial. The log names the table, and `kept` ends it.

**Cause.** The [search for forgotten tables](outer-16-forgotten-table.md) takes every column that is compared with a parameter for a subject's.

**Left to try.** The parameters' values do not tell when both are 7. Counting a second, made-up subject would show which one changes. There was no time to build that.

**Test.** `test_a_tenants_number_is_not_taken_for_a_subject` is expected to fail.
