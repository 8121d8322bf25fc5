# A node of 0.4.0 passed for having a checked backup

An independent tester of the rolling upgrade saw it in the code. Before a copy is deleted or wiped, its successor must read its rows and back them up.
A node of 0.4.0 ignores that part of the question, and its plain answer was taken for the proof.

The answer now repeats `backed_up`, and one that does not proves nothing. So during an upgrade, a copy that has moved away or was written off stays on its disk until its successor's node is upgraded.

The test is `HeirsTest.aNodeThatIgnoresTheQuestionProvesNoBackup`. It was seen to fail without the fix.
