# hunches-19: a first-day reinstall accepted an erased subject's write

**Found by** an independent tester who ran the project's own leads. The manual had called it a limit.

**How it showed.** Every machine was installed again on the cluster's first day, with the archive's volume not mounted. The cluster served by itself, and took a write at an erased subject's old generation.

**Cause.** `Founding` took an empty archive, a cluster id under a day old and blank store nodes for a new cluster. An empty mount point looks the same.

**Fix.** A deployed authority with empty disks always waits for `hold confirm`, as one with no archive did. The date in the cluster's id and the count of blank nodes are deleted.

**Test.** `FoundingTest.evenAllOfThemOnTheFirstDayWaitForAnOperator`. The case with an archive no longer exists in the code, so only the tester's script tells the two releases apart.

**Cost.** A first installation with an archive needs one more command.
