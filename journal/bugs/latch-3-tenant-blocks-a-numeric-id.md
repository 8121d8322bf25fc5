# A second parameter in `count` blocked a numeric subject's erasure

Found by an independent tester of recent fixes. With `tenant_id = ?` in `count`, a row of tenant 7 in another table kept subject 7's erasure partial.

**Cause.** The [search for forgotten tables](outer-16-forgotten-table.md) took every column that is compared with a parameter for a subject's.

**Fix.** A column's name counts only if its statement compares no other with a parameter.

**Cost.** Such a service's forgotten tables are missed if its ids are numbers.

**Test.** `test_a_tenants_number_is_not_taken_for_a_subject` failed without the fix.
