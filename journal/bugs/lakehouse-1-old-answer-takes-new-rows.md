# lakehouse-1: an answer of "old" takes a later table's rows

**Found** by an independent tester of Iceberg. Two subjects' rows were rightly called old. A second table was added, and their new rows in it were deleted unasked, one subject's under a hold.

**Cause.** `BackgroundWork` kept each yes for the whole incarnation, through changes of the settings.

**Fix.** `OldAnswers` ends an answer with its rows, and asks again before each act. New settings start a new incarnation. See [the rule](../leave-before-acting.md).

**Test.** `OldAnswersTest`.

**Cost.** A new look at the store when an answer ends.
