# A recovery asks, and infers no order

## The problem

[Recovery](authority-recovery.md) had grown from 1,358 to 3,800 lines. Four classes, `HoldMerge`, `LastWords`, `LateReopenings` and `Doubts`, each changed the working copy by their own rules, and
each later one had to allow for the earlier ones. Three of them tried to work out which of two histories came later, from clocks, eras and counts of confirmations. A wrong guess
either erased a returning customer or served an erased one, and several entries in [bugs](bugs/) are such guesses. The simulation ran only the last step.

## The design

`Evidence` reads the sources into one `Dossier` for each subject. `Verdict` is a function of one dossier, and `Plan` turns the verdicts into fences, holds and conflicts. None of them changes anything. The operator's ruling
enters only in the verdict. Before, it also decided where a disk's log was cut.

| Sources disagree on | Before | Now |
|---|---|---|
| Erased here, and reopened there | The later by the clock, or by an argument from eras. Otherwise the operator. | The operator |
| Erased by an overruled copy, and held | The erasure waited, unasked. | The operator |
| Erased in an external store, and held only by the backup | The hold ended, unasked. | The operator |
| A hold, of a subject who ends up live | It ended if another history had ended it, erased and reopened. | It stands. |
| A request that waits here, and may have ended there | Compared by the clock | It waits behind a hold of the recovery's, unless that very request was cancelled. |

One inference stays, because without it every restore would ask about every returning customer. If a node confirmed an erasure in a source, and now holds the reopening, then the reopening came later.
That rests on no clock.

Since [erasures are witnessed](witness-before-answering.md), histories fork only after an override, a recovery, or changes made while most nodes were down. So the extra questions should be rare.

## What it gained, and what it did not

The estimate was 800 lines fewer. **That was wrong.** The four classes had 818 lines, and the five that replace them have 762. The package is no smaller than it was.
What went is the inference, and the order in which the steps had to run. Most of the package was never about order: reading disks, telling committed commands from discarded ones, and merging tokens, stores and audit logs. Those parts still change the working copy directly.

The old classes are in release 0.3.0.

## Checks

`RandomSourcesTest` now has an operator who rules at random. It checks that nobody is served or erased unasked, that every hold stands, and that a second run changes nothing. `RandomTailTest` passed unchanged.

`RecoveryTest` runs the real recovery in the simulation, between two spells of the usual workload, and judges every promise across it. Of 300 seeds, 39 needed a ruling. It leaves out the audit group, tokens, holds and three copies.

Running 300 seeds of each found two bugs that the first 40 had not:

- In 5 seeds of the simulation, a store was shown as having purged an erasure that it had yet to verify again. A recovery forgets confirmations, and the purge was reported first. No data was left. A pending store now shows no purge.
- In one seed of `RandomSourcesTest`, a fence that had been dated from its held request also took that request's author. A second recovery then kept it in place of the true record. It now takes only the dates and the ticket.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

| Option | Give it when | Effect |
|---|---|---|
| `--lost NODE` | A node is gone for good. | The recovery goes on without it. |
| `--unread AGENT` | An agent's server cannot be started. | Subjects whom only that server has erased are live, until it returns and you recover again. |
| `--archive FOLDER`, `--no-archive` | The archive has moved, or one that is no longer set may have the last erasures. | The recovery reads that folder. With none, the stores stay closed. |
| `--overrule SOURCE` | Two fence logs disagree, or one source erased a subject whom another holds. | Erasures and reopenings that only this source has are made again under new ids, unless they are in doubt. An overruled store node serves nothing until you empty its folders. |
| `--spare SUBJECT`, `--erase-doubtful` | An erasure is in doubt. | The named subjects keep their rows, and the others are erased. |
| `--keep-token NAME`, `--revoke-doubtful` | A store node cannot prove that a token was revoked. | The named tokens work, and the others are revoked. |

If a disk or the backup cannot be read, move that data folder away or use another backup.

| State | After a recovery |
|---|---|
| Erasure ids | They usually stay. Otherwise the erasure gets a new id of 16 digits, as does every later one. No id is given twice, and a lost id gets 404. |
| An erasure that only the stores had | Its requester is `(unknown: recovered)`, and its `requested_at` and `due_at` are null. `cenotaph due` sets the due date again. |
| Confirmations | Every erasure is `partial` until each node has made a clean patrol, and has swept and verified it again. |
| The audit trail | It has each surviving event once. An `authority_recovered` event says what it may lack. |
| The signing key | It is replaced. Fetch the new public key file, and keep the old one too, since the store nodes remember only the six newest keys. |
| Written-off disks | A store's nodes remember its last 4,096 disks, or 256 from before feature level 6. If older ones may be forgotten, certificates say so. |
| Answers of `store reopened-rows`, and orders of `delete-newer-rows` | Give them again if an erasure asks. |
| A service or bucket that only a hub remembers | Every erasure waits until you run `store add` for it again, or retire it. |
| A shard with three copies | It elects a primary again. That takes two copies that kept running, or all three with their logs. |
