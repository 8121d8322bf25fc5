# A library's read hid a reopened customer's live rows

Found by an independent tester of the libraries and services' restores. In a counted store, `read` gave no value while the export had a row.

**Cause.** It hid all rows under a low guard.

**Fix.** In a weaker store the gate marks the reading `undated`, and the library fails if it finds such rows. A fenced store still hides them while its operator is asked, as the manual says.

**Cost.** One count for each such read.

**Test.** `test_rows_from_an_old_writer_are_neither_deleted_nor_hidden` in the Python library.
