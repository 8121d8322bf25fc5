# owners-5: renaming a copy's column ends its fault

**Found by** an independent tester of the fixes to PostgreSQL. Release 0.6.0 has it too.

**How it showed.** With the fault standing, the trigger was dropped and its column renamed. The erasure completed, and the column showed her name.

**Cause.** `cenotaph.suspect` has the column's name, and `Copies.suspects` takes a missing name for a dropped column.

**Still open.** The suspect should follow a rename. A column's number would do that, but does not survive a dump.

**Test.** It has none yet.
