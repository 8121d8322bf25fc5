# Witness before answering, and check before serving

## The problem

[Witnesses](witnesses.md) were built for legal holds. Three wrong answers remained when every authority disk was put back, and each had a failing test:

- A node that had missed an erasure served its subject ([store10-1](bugs/store10-1-old-disks-serve-until-noticed.md)).
- Holds, tokens and audit logs were read from a state that was known to be old ([store10-2](bugs/store10-2-reads-from-a-known-old-state.md)).
- A node that had lost its mark swept a reopened subject's rows ([store10-3](bugs/store10-3-only-copy-sweeps-reopened-rows.md)).

Earlier fixes had refused one more kind of call each time. The cause was that the check guarded a list of calls, and that erasures waited for no witness.

## Options

`witness.pml` was written before the Java. Each row is one variant of it, with two store nodes, two commands, two restarts and one lost mark.

| Variant | Result |
|---|---|
| No check at the start (`NO_GATE`), as barriers and reads were | Serves from old disks |
| A check at the start, and erasures answered at once (`ANSWER_AT_ONCE`) | Serves from old disks. Waiting at the start alone is not enough. |
| Half witness, and half vouch (`HALF_VOUCH`) | Serves from old disks |
| A node with no mark vouches (`NO_MARK_VOUCHES`), as it did | Serves from old disks |
| Marks are given out during the check (`MARK_BEFORE_CHECK`), as they were | Serves from old disks: the emptied node vouches with the mark that it was just given. |
| A request from before the start vouches (`OLD_REQUEST_VOUCHES`) | Serves from old disks |
| Half witness, and more than half vouch | Sound, in 1.1 million states. Also with three nodes (0.9 million, one command) and four (3.3 million, one command and no lost mark). |

The sum of the two quorums must exceed the number of nodes, so one of them has to be the larger. It used to be the witnesses. Now that every erasure waits for them,
they are the smaller, so that one dead node of two delays no erasure. The price moves to a restart of the whole authority, which is rare.

If fewer than half are up, an erasure waits only for those that are. The model shows that it can then be forgotten (`FEWER_ARE_UP`). It is therefore acknowledged only under
[a second pair of quorums](bugs/open-2-few-witnesses.md), which the model does not have.

## Where the gate is

The gate is in `Access`, through which every read and change passes, and in `Barriers`. A new route is thus guarded unless it asks not to be. The audit log has its own
Raft group, and is given the same check. What passes is the status, the backup, the confirmation of holds, and a list of holds that is asked for as unchecked. Without
that list, an operator would have to confirm holds that they cannot see.

## What failed, and wrong guesses

- **"An elector with no mark has lost it" was not true at first.** A node became an elector once most nodes held a mark. Seed 911 of the simulation made an elector of a
  node that had none yet, retired two others, and restarted everything. The authority then waited for ever. Now each newcomer must hold a mark first.
- **Seed 1753 stopped rightly.** A node's first mark had gone to its duplicate's copy of the disks alone. The simulated operator now confirms the holds, in that case only.
- **A node with no mark must sometimes count.** Nodes of 0.1.0 have none, and neither has one that has only just joined. So only electors need one.
- **A recovery that named one of two nodes as lost served nothing.** `AuthorityBackupTest` showed it. A recovery has just heard from every node that is not lost, so it now clears the processes that it admits.
- **The model first missed `OLD_REQUEST_VOUCHES`,** because each node had one request on the way. It needed a request that can arrive again.
- A node's copies each keep a mark, and any one of them could make it a witness. So all of them must vouch. This was found by reading. A pair of agents still counts as one node, so a standby that was down can vouch with an older mark.

## Cost

An acknowledgement waits for one more sync on half of the store nodes, beside the wait for a majority of the authority. Marks are handed out at most every 20 ms, or every
500 ms with 1,000 nodes. The effect on `ack_p99_ms` has not been measured. When more than half of the nodes die, acknowledgements wait up to 2 s once.

After a whole restart, one of two store nodes no longer suffices.

## Checks

`OldDisksTest.disksThatLackAnErasureServeNobody` puts the disks back at the instant of an acknowledgement, and brings the nodes that missed it back first, for 150 seeds. `WitnessesTest` has each clause, and
`UnnoticedOldDisksTest` runs the three bugs on real processes.
