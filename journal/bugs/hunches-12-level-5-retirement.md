# hunches-12: at level 5, old disks undid an erasure that followed a retirement

**Found by** an independent tester who ran the project's known issues.

**How it showed.** At feature level 5, a store was retired while two of three were down. An erasure got 202, and was undone when the members were put back.

**Cause.** Level 5 could not name the next roll of witnesses, so a retirement lowered the quorum at once.

**Fix.** Release 0.7.0 serves from level 6, and raises an older cluster when it starts. The branch for level 5 is deleted from `Electorate`. Levels 6 and 7 have the same rolls, so no such gap lies between 0.6.0 and 0.7.0.

**Test.** `DeparturesTest.aRetirementLetsNoMinorityWitness` has the rule, and `KeptFolderTest` shows that a folder of 0.5.0 is raised.

**Cost.** A cluster of 0.6.0 must finish its own upgrade before it can be upgraded with no stop.
