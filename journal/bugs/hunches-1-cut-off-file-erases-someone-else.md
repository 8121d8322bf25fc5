# hunches-1: a cut-off request file erased someone else

**Found by** an independent tester who ran the project's own leads.

**How it showed.** A list of 42 ids of mixed length was cut so that `cus-1042` ended as `cus-10`. `erase --file --yes` exited with 0, and erased `cus-10`.

**Cause.** Two patches guessed whether a last line with no line end was cut. One doubted it only if all the other ids had one length, and the other only if the row lacked cells. Neither can know.

**Fix.** Both are deleted. Any last line with no line end is [a question for the operator](../questions-about-a-file.md).

**Test.** `QuestionsTest.noCutOfAFileGivesAnIdThatTheWholeLacks` cuts four files at every character. The mutant `cut-off-file-is-taken` removes the question.

**Cost.** A script whose files lack a last line end must add one, or give `--confirm`. A file that is cut exactly at a line end still passes, and then only lacks requests.
