# The start-up gate

## The problem

Raft assumes that a disk never forgets. We promise more: a node may return with an old or empty disk.
A spike ran this on three nodes: kill C, commit X on A and B, kill both, wipe or roll back B, start B
and C, and later A.

| Library and disk | Result |
|---|---|
| Ratis, empty | no leader until A returned; X kept |
| Ratis, empty, metadata entries off | X lost |
| Ratis, old | X lost, and the replicas diverged |
| SOFAJRaft, empty or old | X lost |
| Ratis behind a gate, empty or old | no leader until A returned; X kept |

B and C cannot tell a rollback from a history in which X never committed. No marker file helps, as it
is rolled back with the rest. So every start is suspect. The spike also saw the applied index go back
by 1 or 2 in 6 of 18 restarts with an *intact* disk, which is why a node answers only once it has
applied its floor.

## Whom to poll

| Option | Verdict |
|---|---|
| All the others, always | With five nodes, one dead machine would block every restart. |
| A bare majority, the node included | Spin loses X with 3 and 5 nodes (`BARE_MAJORITY`). |
| All the others, or a caught-up majority | The starting design. Spin refutes it in three ways, below. |
| The same, with three more clauses | Chosen. |
| Rejoin under a new peer id | 0.34 s in the spike, but only for a disk that is *known* to be lost. |

The first two flaws were found by reasoning about messages in flight, and then confirmed in the
model. The third was a surprise: it was a counterexample to the model that we expected to pass.

1. **A forgotten acknowledgement** (`POLL_WITHOUT_LEADER`, five nodes). B acknowledges X and is wiped.
   It polls C, D and E, who lack X, and opens. The leader then hears from C, counts B, and commits X
   on two disks. B, D and E elect a leader without it. Fix: the majority must include the leader of
   the highest term reported.
2. **A forgotten vote** (`NO_TERM_INQUIRY`, five nodes). B votes for U and is wiped. Its poll misses U,
   so it goes on acknowledging the old leader, while U wins with B's vote and one more. Waiting until
   U is heard from would make one dead node block elections; letting the candidacy time out would
   trust a clock. Fix: whoever answers a starting node asks each member for its term, and votes for it
   only in a later one. That needs only the candidate to be alive.
3. **An entry that dodges the poll** (`SINGLE_POLL`, three nodes, three restarts). C hears A while A is
   wiped. A recovers from B, B is wiped, and C hears B. X was always on some disk, but C saw none.
   Fix: a report counts only from a boot that was heard before the poll was sent, so two polls amount
   to one instant. It adds one poll interval, 75 ms, to a start.

Not from the model: a floor can name entries that their holder had not synced. If the holder is then
killed, nobody can reach that floor. A waiting node therefore keeps polling and takes a lower floor.

| Complete search of `startup.pml` | States |
|---|---|
| 3 nodes, 2 candidacies, 3 restarts | 4,441,266 |
| 5 nodes, 1 candidacy, 1 restart | 457,103 |
| 5 nodes, 2 candidacies, 1 restart (once, with hash compaction) | 27,689,373 |
| 5 nodes, no candidacy, 2 restarts (likewise) | 983,042 |

Five nodes with one candidacy and two restarts did not finish.

The first `barrier.pml` followed every answer and took 9.5 million states for five nodes. Following
only the answers that lack the fence takes 1.2 million.

## Holding Ratis back

- The spike ran Ratis with an election timeout of a day and restarted it once level. We suspend
  elections instead, and never restart. Ratis then turns into a candidate that holds no election, and
  stays one after the resume. A vote request that the node makes to itself turns it back, and also
  raises its term to the floor's, so that Ratis itself refuses older leaders.
- That failed at first: no node ever stood. Ratis loads "no vote" from disk as a vote for a member with
  an empty name, and so refused the request. The node now spends such a vote on itself at start.
- A Ratis leader never resends what a follower once acknowledged, so a wiped follower stayed behind.
  The spike moved the leadership, at 1.0-1.3 s each time. Overriding one method of the appender
  needs no election.
- A Ratis candidate ignores voters with empty logs, so one surviving disk could never refill two empty
  ones. The gate is the stronger guard, so the voter's last entry is left out of its reply.

## Measured

One process a node, on a shared machine with a load average of 45-110 on 32 cores. Random faults under
writes, with a snapshot every 4 MiB: kill -9 of one, two or all nodes, pauses, and wiped or rolled-back
disks. After each restart the node had to hold every command acknowledged before.

| Run | Restart faults | Acknowledged | Lost | Launch to caught up |
|---|---|---|---|---|
| 3 nodes, before the third fix | 13 | 5,118 | 0 | 3.6-10.4 s |
| 5 nodes, before the third fix | 11 | 8,999 | 0 | 3.1-11.0 s |
| 3 nodes, all on two cores | 8 | 2,179 | 0 | 10-25 s |
| 5 nodes | 18 | 22,223 | 0 | 2.1-15.3 s |

The replicas ended equal each time. These runs are far too few to meet the three flaws above; only the
model and unit tests cover those. Real power loss was not tested.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

At the gate (`StartupGate`), a starting member asks the others for their highest term and their best log.

| Until it has | The node does not |
|---|---|
| Heard from all the others, or from a caught-up majority that includes the leader | Take any part in Raft |
| That best log | Stand for election, or vote for a candidate that lacks it |
| Applied that log | Answer barriers or reads |

Two cases need fewer answers. A node that stops cleanly leaves its term and its log's end with enough others to make a majority with it, and their answers do while they keep running.
Of an even number of voters, a caught-up half does too. If they have no leader, the starting node first has them leave their term.
