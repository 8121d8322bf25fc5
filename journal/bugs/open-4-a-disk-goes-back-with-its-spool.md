# A disk that goes back with its spool raises no alert (narrowed)

A review of the manual's caveats listed it, and [known-15](known-15-disk-put-back-a-moment.md) has its history. The authority recorded the log's end only once a second,
so a disk that went back by less served without a word.

## Fix

Each barrier says how far the log is committed (`CommitNews`), also through a relay. Every member remembers that (`CommitMemory`), and tells the copy's next incarnation,
which raises `writes_lost` if a later epoch began short of it. A member writes it to a file at once, and syncs that within 0.2 s (`CommitFile`). No barrier waits for the file.

A barrier comes before its own writes, so the last round would still be missed. Every primary therefore holds its answers until one more barrier has passed (`HeardAnswers`).
If none passes in 10 s, the outcome is unknown. A copy that has ceased to lead says so after 1 s. A lease lets the answers go only once barriers have stalled for 150 ms.

The first fix kept the marks only in memory, confirmed after a second of silence, and did not wait with three copies or a lease. An independent reader proposed the rest.

## Cost

Each write takes one more round trip to the authority, and a shard sends up to twice as many barriers. That now holds for three copies and for leases too.
A member writes one sector for each barrier that brings news, and syncs up to five times a second. The writes in flight when an outage begins wait for its end, like those behind them.

## What is left

The loss is still silent in these cases.

- The members that heard of the write lose power within 0.2 s, as the store's disks go back. Only a wait for their sync would close that. The prototype that waited for a durable record
  took the median write from 5.7 to 55 ms, and a slow disk of the authority would stall every store. A wait for this file's sync was not built.
- A store confirms the write on its lease while the authority is out, and crashes before any barrier gets through. To wait would end what a lease is for.

An alert at each doubtful start would cover both, but a plain power cut under load looks the same, and would raise it falsely.

## Tests

`PutBackDiskTest` kills every process just after a write. The others are `DiskIdentityTest.aWriteThatTheAuthorityNeverHearsOfIsNotConfirmed`, `PutBackCopiesTest`, `LogMarksTest`,
`LeaseTest.aCommitWaitsToBeHeardUntilTheLeaseBearsAnOutage` and `CommitMemoryTest`, whose `soDoesOneThatLostPowerJustAfterItsAnswer` is expected to fail.
