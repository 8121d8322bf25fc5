# A subject whose request was withdrawn in another row was erased

`erase --where Status=approved` took a subject who had one row that said `approved` and another that said `withdrawn`. It counted the second as left out, and did not say that it was the same person.

**Cause.** `RowChoice` judged each row alone.

**Fix.** `Findings` remembers whose rows were left out. A subject on both sides refuses the file, with the id, both lines and the cell that decided.

**Choices.** Refusing only for known words such as `withdrawn` would miss other languages. Letting the later row win assumes an order that downloads do not promise. Leaving the subject out with a note would let `--yes` skip a lawful request unseen.

**Cost.** Someone who asked for access and also for an erasure needs one line deleted.

**Test.** `RowChoiceTest.aSubjectWhoAlsoHasARowThatWasLeftOutIsRefusedByName`.
