# The search for forgotten tables missed `bob` beside `Bob`

Found by an independent tester of the libraries, on MySQL. The erasure of `bob` completed, and his row stayed.

**Cause.** The search grouped rows under the column's collation, got `Bob` back, and dropped it as another subject's. SQLite's `NOCASE` did the same.

**Fix.** It groups by the exact bytes.

**Test.** `test_an_id_is_found_beside_another_case_of_it`, which was seen to fail without the fix on SQLite.
