# confirm-1: an old confirmation code erased denied requests

**Found by** an independent tester of the fix of [hunches-13](hunches-13-denied-requests-in-unknown-words.md), which had caused it. No release has it.

**How it showed.** A script kept the code from a download in which every request was approved. The next download had denied requests, and they were erased. Release 0.6.0 refused that file.

**Cause.** The code was a digest of the columns' names alone. So a yes to "approved" was taken for a yes to any value.

**Fix.** The digest also has the values that the question showed.

**Test.** `QuestionsTest.aConfirmationFitsOnlyTheColumnsAndValuesThatWereShown`.

**Cost.** A daily script cannot keep one code if a column's values change. It names such columns with `--where 'NAME=*'`.
