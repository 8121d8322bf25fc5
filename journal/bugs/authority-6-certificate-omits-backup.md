# A certificate omitted a backup that held the subject's bytes

## Found by

An independent tester of the authority.

## How it showed

A node was backed up and stopped within 2 s. Certificates listed no backup for as long as it was down.

## Cause

Backups were reported only by a poll.

## Fix

The list is reported before a backup is answered, before a clean stop, and before any purge is reported. A backup is listed from the
moment that it is begun. So a certificate with `purged_at` names every backup that was taken before that purge, also if the node was
cut off or crashed. One without `purged_at` already says that the node may hold the bytes.

## Test

`BackupReportsTest`.

## Cost

A backup's answer waits for one receipt, and for at most 5 s when the authority is silent.

## What failed

Refusing a backup until the authority has heard of it would have broken the promise that backups work without the authority, and
stopped the log's trimming.
