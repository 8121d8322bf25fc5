# An erased subject's partition values stayed

**Found by** an independent tester of Iceberg.

**How it showed.** After the erasure had settled, the table's `partitions` still showed the subject with another of their values.

**Cause.** A rewrite left the position deletes of the files that it removed, and a delete file's name and entry hold its partition.

**Fix.** `DeleteFiles` drops those that apply to nothing, and writes their manifests again without the entries.

**Test.** `CopiesTest.aDeleteFileGoesWithItsPartitionsLastRows`.

**Cost.** One more commit in a round on a table that has such files.
