# Kept rows show after a reopening under the library of 0.5.0

Found by an independent tester of the known issues. A read gave a reopened subject's ledger row from before her erasure.

**Cause.** That library raised guards over kept rows. Later ones looked for them only before raising a guard.

**Fix.** A write that finds no kept rows leaves a note beside the tally, and so do `accept_rows` and an answer of `new`. In Python and TypeScript, kept rows without that note fail the subject's reads and exports. Java had no library then, so it only leaves the note. The erasure stays complete meanwhile, since `/count` has no word for this doubt.

**Test.** `test_a_database_of_0_6_opens_and_its_kept_rows_are_asked_about`, on a dump that 0.6.0 made, and its twin in TypeScript.

**Cost.** 0.6.0 left exactly the same rows as 0.5.0, so its reopened subjects with kept rows are asked about too. Their writes go on.
