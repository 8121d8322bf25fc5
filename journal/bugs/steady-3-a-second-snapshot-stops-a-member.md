# steady-3: a member stopped when a snapshot arrived while it applied its log

## Who found it

CI once, and then a developer who repeated `AuthorityMembersTest.aChangeOutlivesACrashOfEverythingAndCanBeGivenUp` on starved cores. It failed in one run of six.

## What was seen

A joining member halted with "Ratis closed its server or its log". Just before, Ratis's thread that applies entries had failed to rename `raft-meta.conf.tmp`, which no longer existed.

## Cause

Ratis 3.3.1 saves the group's voters in two places: when it applies an entry that names them, and when it receives a snapshot. Both use the same temporary file, under no common lock.
The newcomer had loaded one snapshot and was applying the entries after it when a second one arrived. One thread renamed the file from under the other, and Ratis closes its server on any failure of the applying thread.

## Fix

A snapshot's chunk reaches Ratis only once every committed entry has been applied, and no entry is appended meanwhile. The wait ends after five seconds, so that it cannot hold a transfer up for good.

## Cost

A transfer can begin a little later. A member with over five seconds of entries to apply could still meet the race, and then needs a restart.

## Test

There is no deterministic one, since Ratis offers no way to hold a thread between writing that file and renaming it. The cause comes from the failed node's log and Ratis's bytecode. The fix has not been shown to end the failure by repeated runs.
