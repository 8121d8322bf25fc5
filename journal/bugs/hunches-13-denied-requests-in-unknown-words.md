# hunches-13: denied requests were erased if the words were unknown

**Found by** an independent tester who ran the project's own leads. [field-2](field-2-denied-requests-were-erased.md) had named it as its fix's limit.

**How it showed.** Seven files had a column such as `Review` with `Passed` and `Failed`, or `Approved by` with a name and a blank. Each erased the subject whose row said no. Six were in English.

**Cause.** `RowChoice` looked for known headings and known values, and passed whatever fitted none.

**Fix.** The five word lists are deleted. Every other column that has a value is [a question for the operator](../questions-about-a-file.md), unless `--where` names it.

**Test.** `RowChoiceTest.anyOtherColumnRaisesAQuestionWhateverItsWords`, with the mutant `file-of-denied-requests-is-taken`. `CenotaphTest` and `ConsoleTest` give the answer in the command and in a browser.

**Cost.** Every table with a second column needs one confirmation. A script gives it with `--confirm`, which is an upgrade step.
