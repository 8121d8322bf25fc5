# runbook-6: going back to 0.5.0 after a split never served

**Found by** an independent tester of the operator's tools.

**How it showed.** A store was split on 0.6.0 at level 5. The whole cluster was then started on 0.5.0, and served nothing.

**Cause.** Release 0.5.0 reads a witness mark for each copy, and 0.6.0 gave the mark to only one copy's files.

**What was done.** Release 0.7.0 can go back only to 0.6.0, and both keep one mark for the node, in the same files. The code that wrote a copy's files is deleted. The tester's script, changed only to start from 0.6.0 at level 6, passes.

**Test.** `ReleasedUpgradeCheck` puts single nodes back after a split. No test in the project puts the whole cluster back.
