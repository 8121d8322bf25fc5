# An authority node that was stopped during an election could not return

## How it showed

`OldDiskTest.ofThreeOneThatStoppedCleanlyReturnsWhileAnotherIsDead` hung twice on a busy machine. The restarted member's audit group was empty, and waited to reach term 1, index -1.

## Cause

A member that stops cleanly leaves the end of its log with a peer. Ratis's log cannot be read once it is closed, so the member joined its present term to its last index. During an
election no entry has that term. The member then refused every candidate for lacking an entry that did not exist, and with the third member dead nobody could be elected.

## Fix

It reads the last entry from the closed log's files. The old bound remains for files that end before what was synced.

## Test

That test meets the election only by chance. `ClosedLogTest` forces it: it raises a real server's term with no entry, and closes it. The mutant `parting-names-no-entry` puts the old bound back.

A second reader found the fix sound, but it took an unreadable log for an empty one in silence. Such a member now logs the error and leaves no parting.
