# L8: the command that founds a cluster could undo an erasure

**Found by** a review of the limits that the manual listed.

**How it showed.** `hold confirm` starts a new cluster and ends each recovery, so it is in scripts. After a start on old disks, the same command stood in for the missing witnesses, and erased subjects could be served.

**Cause.** One command had three meanings, and the state chose among them.

**Fix.** A plain confirmation founds a cluster in which no store node has started, and confirms holds. Otherwise it waits for the witnesses as any change does. Only `--without` stands in for them, and it must name each one that is missing, the archive included. A wrong `--without` can still undo an erasure, since nothing else tells old disks from current ones while those nodes are down.

**Test.** `DeparturesTest.theConfirmationThatFoundsAClusterStandsInForNoWitness` and `orAnOperatorHasAnsweredForIt`, and `OldAuthorityDisksTest.aForkIsRefusedAndOnceOverruledLosesNoTombstone`.

**Cost.** Scripts that waived witnesses need the option.
