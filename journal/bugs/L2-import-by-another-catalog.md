# A round deletes files that another catalog imported (open)

**Found by** a review of the fault model's exceptions.

**How it shows.** A table of another catalog imports a covered table's files. A round deletes them, and that table loses its rows.

**Cause.** Nothing that a hub can read points to that user of the files. [The only rule that helps](../iceberg-history.md#what-has-no-fix-here) ends unattended erasure.

**Test.** `OwnersChangesTest.aTableOfAnotherCatalogKeepsTheFilesThatItImported` is expected to fail.
