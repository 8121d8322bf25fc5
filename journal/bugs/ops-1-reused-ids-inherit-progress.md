# ops-1: an erasure id that a recovery gave out again inherited the old one's progress

## Found by

An independent tester of the operator's tools. Only the headline survives.

## How it showed

Every copy of a fence is lost, but a store's data or backup still says that its position is swept and purged. The recovered authority
gives that position to another subject's erasure. Data that is then put back passes for swept, and a backup for scrubbed.

## Cause

Progress and purge marks were bare positions, which named no fence log.

## Fix

Every such set is sealed with the log's hash at its last position (`HistoryTag`). The authority checks the seals at each start, and
the node checks its backups'. A set that does not fit counts as empty, so the node sweeps in quarantine, and a scrub does the work again.
The seal is two positions that no log can reach, so no store or connector had to change.

A set of an earlier release has no seal. It counts only if the authority has never been recovered.

## Test

`AuthorityRecoveryTest.aPositionThatIsUsedAgainInheritsNothingFromOldDataOrBackups` and `HistoryTagTest`. The mutant
`progress-fits-any-log` removes the check.

## Cost

A commit of progress may read one block of the fence log. In a cluster that was recovered under an earlier release, each node sweeps every
erasure again before it first serves. That time was not measured.
