# Modelling the takeover of a shard with three copies

A shard has one copy today. This model came first, so that the rules for three are checked before any code depends on them.

## The design that it checks

The authority holds a shard's epoch, its primary, and its in-sync set, in which each member is one incarnation of a copy.

1. A frame is committed when the primary and either in-sync follower have synced it.
2. A takeover raises the epoch, and the candidate *seals* copies, which then take no frame of an older epoch.
3. For each pair that could have committed, the candidate must hear from a member that has not restarted, or from both. A copy
   with a new disk counts as not heard from.
4. It adopts the log with the highest epoch and then length, adds an opening frame, and has two copies sync that. It serves only
   once the authority has accepted those two as the new set.
5. The primary may propose a new set only if a follower in it holds all that is committed. Until it knows the outcome, it counts
   only the members that are in both sets.
6. A read needs a barrier that names its node as the primary of the current epoch.

## How it was kept small

A log is named by its length and its last frame's epoch, since those fix all its frames. There are no message queues. Instead any
copy may take any epoch's next frame at any time, which covers every delay and reordering. An old disk is any prefix of any epoch's log.

The first version passed 7 million states with three epochs and no restart at all, and did not finish. Nearly all of them differed only
in what a superseded candidate remembered of its acknowledgements, which can no longer matter. Clearing that, and making a sync and its
acknowledgement one step, left 343,000.

## Results

| Epochs | Restarts | Changes of the set | Writes | States | Result |
|--:|--:|--:|--:|--:|---|
| 2 | 2 | 1 | 1 | 6,515,812 | Sound |
| 3 | 1 | 0 | 1 | 9,823,367 | Sound |
| 2 | 0 | 2 | 1 | 42,232 | Sound |
| 2 | 1 | 2 | 2 | 12,090,865 | Sound. Run once, and left out of `testing/models/check` for its time. |

Three epochs with two restarts were not searched. Each weakening below loses a confirmed write or serves a stale read.

| Weakening | What it shows |
|---|---|
| `PRIMARY_ALONE_COMMITS`, `FOLLOWERS_ALONE_COMMIT` | The pair must be the primary and a follower. Two followers are a majority, but rule 3 lets the primary speak for every pair. |
| `NO_SEAL` | The old primary goes on committing behind the candidate's back. |
| `ANY_MAJORITY`, `TRUST_RESTARTED` | Raft's "any two of three" is wrong once a disk can be old. |
| `NEW_DISK_IS_HEARD` | "Both have answered" says nothing if one is empty and the other old. It takes two restarts to see. |
| `LONGEST_LOG` | A longer log of an older epoch must lose. It takes three epochs and two writes. |
| `FETCH_UNCHECKED` | The best copy can restart on an old disk between its answer and the fetch. The candidate must fetch exactly the log that it was told of. |
| `ACTIVATE_ALONE`, `SERVE_BEFORE_ACTIVATION` | Both show only at the takeover after the one that cut the corner. |
| `ADMIT_BY_NAME` | A delayed proposal admits a copy that has since restarted empty. |
| `REMOVE_WITHOUT_WAITING`, `COUNT_LEAVER_LATE`, `COUNT_JOINER_EARLY` | Each leaves a committed frame with a pair that the next candidate does not ask. |
| `READ_WITHOUT_BARRIER` | A deposed primary serves an old value. |

`NEVER_RECOVERS` is no weakening. It asserts that no write follows the last takeover, and fails, so the sound runs are not empty.

## What the model changed

- **A seal need not be written to disk.** A copy's start is committed at the authority anyway, and the answer carries the epoch. That
  keeps a sync off the takeover's path, and a seal on disk would be lost with an old disk in any case.
- **Checking the fetch** was not among the rules as first written.
- **One rule covers every change of the set.** Admitting, removing and replacing a restarted follower all need the same two conditions.
- **The assumption about disks is narrower than expected.** Any number may be emptied, and the shard then stops rather than guess. Only
  old disks are limited, to one member of the set at a time.

## Wrong guesses

I expected that counting acknowledgements by name rather than by incarnation would fail by itself, and so would a start that does not
learn the epoch. Each alone is sound within these bounds, at 6.5 and 11.6 million states. They guard the same case, a sealed follower that
restarts and forgets its seal, and fail only together. A mutant for either would survive, so they need one mutant between them.

The first counterexample was the model's own. A primary that was replaced while it still ran went on syncing although it had been sealed
before the replacement started.

## What it leaves out

It has no liveness, no trimmed logs or seeding from a backup, no erasures, and no resent writes. A copy that drops its log in order to seed
must count as a new disk, or rule 3 would trust it.

## Bringing it in line with the code

The rules and figures above are those of the first design. The built protocol differs in three ways, and the model now follows it.

- **No log is fetched.** A candidate wins only if its own log is as good as those that it counts. `WORSE_LOG_WINS` replaces
  `FETCH_UNCHECKED`.
- **A read waits for the echo of a follower** that counts and is not sealed. `READ_WITHOUT_ECHO` replaces `READ_WITHOUT_BARRIER`.
- **A set of one can grow** (`RAISED`). The primary must stop committing alone when it proposes that, as `ALONE_WHILE_GROWING` shows.

| Epochs | Restarts | Changes of the set | Begins with | States | Result |
|--:|--:|--:|---|--:|---|
| 2 | 2 | 1 | Three | 4,724,279 | Sound |
| 3 | 1 | 0 | Three | 5,284,038 | Sound |
| 2 | 0 | 2 | Three | 28,896 | Sound |
| 2 | 1 | 1 | One | 468,036 | Sound |

The model missed the bugs that the [simulation](copies-in-the-simulation.md) found in a raise, because a restarted copy does not serve
alone in it. It also lacks a winner's second win, and a rebuilt log that keeps its id. While a set is proposed it counts only the members
of both, whereas the code takes one follower of each.
