# A disk that goes back with its spool raises no alert (narrowed)

A review of the manual's caveats listed it, and [known-15](known-15-disk-put-back-a-moment.md) has its history. The authority recorded the log's end only once a second,
so a disk that went back by less served without a word.

## Fix

Each barrier says how far the log is committed (`CommitNews`), also through a relay. Every member keeps that in memory (`CommitMemory`), and tells the copy's next incarnation,
which raises `writes_lost` if a later epoch began short of it.

A barrier comes before its own writes, so the last round would still be missed. An only copy therefore holds its answers until one more barrier has passed (`HeardAnswers`).
One of three copies does not wait, and sends a barrier within about 60 ms of its last commit.

## Cost

An only copy's write takes one more round trip to the authority, and such a shard sends up to twice as many barriers. A primary with a lease sends up to 20 a second while it takes writes.
If the authority goes away between a commit and its answer, that answer waits for a second. Nothing new is stored.

## What is left

The loss is still silent in these cases.

- The members that heard of the write restart too, as when one machine holds everything. A durable record would help. The prototype that waited for one took the median write from 5.7 to 55 ms.
- The only copy has a lease or had waited its second, and crashed before any barrier got through. To wait longer would end what a lease is for.
- Two of three copies go back by only their last 60 ms, and the third copy lacks those writes.

An alert at each doubtful start would cover all three, but a power cut under load looks the same, and would raise it falsely.

Only the case of a lease that is cut off has no fix. Three remain to be tried: members could save what they have heard with no writer waiting, an only copy could give an unknown outcome after its second,
and three copies could wait as one does.

## Tests

`DiskIdentityTest.theAuthorityRaisesAnAlertForASpoolThatGoesBackWithItsLog` and `aWriteIsConfirmedOnlyOnceTheAuthorityHasHeardOfItOrStaysSilent`, `PutBackCopiesTest`, `LogMarksTest` and `CommitMemoryTest`.
On real processes, one write and a kill at once after its answer gave the alert. A plain kill gave none, and a restart ended it.
`DiskIdentityTest.soDoesAnAuthorityThatHasRestartedMeanwhile` is expected to fail.
