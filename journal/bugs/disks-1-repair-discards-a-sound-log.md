# A repair discarded a sound log with the newest writes

An independent tester of repairs saw this by reading, and a developer's test showed it. A copy whose log was trimmed lost its data and backups.
`accept-loss` started from nothing or from a replica, and the next purge deleted the log. Writes were lost even if the replica reached into the log.

## Cause

A repair counted a log only if it continued the copy's own data or backup.

## Fix

The repair applies the log to whichever source it has chosen (`LogRemains`). If a gap lies between them, the added writes get an epoch of their own.
Under the log's epochs the shard would seem to contain a returning copy that has the gap's writes, and that copy would be wiped.

## Cost

After a gap the rows are no prefix of the shard's history, and a queue's added jobs get new ids. The command says that there is a gap.

## Test

`LogRemainsTest`.
