# A replica that restarted fell back by up to 30 s

## Found by

An earlier fault test, in which a replica offered offset 15 of over 1,200 to a repair. The second half is the replica's part of known-17.

## How it showed

A replica that crashed after its primary had lost its log gave the repair only its last checkpoint. One that restarted while its primary was down
served older rows than it had served before.

## Cause

A replica has no log, and took a checkpoint only every 30 s. `reached.json` recorded that checkpoint, and not whether more had been served.

## Fix

The replica takes a checkpoint as soon as its stream breaks, or has been silent for 1 s. Before it applies a record beyond its checkpoint, it notes
that in `reached.json`. After a crash with that note, it serves only once it has caught up, or has been told that it never can.

A tester of the operator's tools then showed that a replica which crashed before its primary fell back too, however long it had been idle (ops2-3).
It now also takes a checkpoint once no write has come for 2 s.

That left a crash under steady writes. So a replica now syncs each batch of frames to `ReceivedLog` before it applies it, and keeps their large values
until the next checkpoint. A start replays those frames through the gate before it calls its primary. A restore counts them among what the data holds.
Erased subjects' records are left out, and a purge deletes the files. They lie inside the data folder, so they cannot outlive the data that they continue.

## Test

`ReplicaTest.whatItHasReceivedIsDurableOnceItsPrimaryIsAway`, `whatItHasReceivedIsDurableOnceTheWritesPause` and `afterACrashItServesNothingOlderThanItHasServed`, with the mutants
`replica-waits-for-its-checkpoint` and `replica-serves-the-past`. `afterACrashUnderWritesItOffersARepairAllThatItHadServed` has the mutant
`replica-keeps-no-frames`. The simulation runs the same `ReceivedLog` and `Redo` under its crashes, checks `REPLICA_KEEPS_WHAT_IT_APPLIED` at each start, and searches those files after a purge.
Its mutant is `replica-redoes-no-frames`. It has no repair from a replica.

Its seed 1090 at once found a bug: `Redo` ran its steps inside futures, so a disk's failure was swallowed, and the replica neither stopped nor ever served.

## Cost

A replica that crashed in mid-stream neither serves nor purges while its primary is down. It still sweeps and confirms erasures. There is one more
small synced write after each checkpoint, and `reached.json` has format 2. A replica writes each record once more, with one sync for each batch,
and keeps up to two checkpoints' worth. Speed not measured.

## What failed

Two rounds of more frequent checkpoints each left an order of crashes that lost rows.
