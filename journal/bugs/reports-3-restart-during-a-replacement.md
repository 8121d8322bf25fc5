# reports-3: a newcomer's restart stopped a group for good

## Found by

An independent tester of changes of the authority's members.

## How it showed

One of three members was dead. Its successor restarted after a Raft group had seated it, and that group never had a leader again.

## Cause

Four voters need three. The start-up gate wanted the dead member or a leader, and the two survivors could elect none.

## Fix

Every majority of four has one of any two members, so their logs cover all that is committed. The gate now takes its floor from such *blockers*. They must be caught up, and must block both the member list and the voters that their own logs name.

The unheard member may be a leader that still counts a forgotten acknowledgement. So the starting node notes the blockers' highest term, asks them to leave it, and counts only a poll that it sent after all had left. A blocker that hears a leader stays in its term.

## Cost

New fields in the poll. Members of 0.4.0 do not send them, and so are never blockers.

## What failed, and what is left

The first rule had no change of term. Spin loses an entry with it after two restarts (`BLOCKERS_STAY_IN_TERM`).
The tester proposed swapping the dead member for the newcomer in one step. Two lists in a row would then differ by two, and barriers rely on one.

A survivor's crash before the newcomer votes is still [one crash of three with one dead](known-24-old-disks-cannot-be-told.md).
`SeatingTest.aSurvivorReturnsFromACrashWhileTheNewcomerIsCountedButHasNoVote` is expected to fail.

## The second fix

A group that had seated the newcomer still needed it, though the list did not count it yet. So its stop was an outage, and it could not be given up.
A joining node is now a Ratis listener in both groups, and gets its vote once the list counts it. From then on it is one of four members, of which two cannot be down.

- By its source, Ratis never notes that a promoted listener has caught up. So the listener leaves the group, and is added afresh as a voter. That step needs the node to be up.
- A newcomer that restarted between being counted and being seated would wait for good, since the survivors have a leader and so stay in their term. The gate now also takes a floor from blockers that include the leader.
  Spin finds that sound for four nodes with three restarts (3,473,939 states), and with one candidacy and two restarts (5,696,048), both with hash compaction.

Once, on an overloaded machine, Ratis then closed a newcomer's server during its join, and the node's log was not kept. Its source shows two ways to that, and both are shut.
A new node no longer stands by the voters that it started with, and no answer to a vote tells a candidate to shut down. The failure did not come again, so it is not known whether either was its cause.

An addition takes two more changes of each group's configuration.

## Test

`SeatingTest.twoOfThreeGoOnWhileANodeThatIsStillJoiningIsDown`, `SeatingTest.aDeadMemberIsReplacedThoughAnotherNodeRestartsAtEachStep` and `StartupGateTest.twoOfFourSufficeOnceTheyHaveLeftTheirTerm`. The model has a fixed membership.

| `startup.pml` with `BLOCKERS` | Result |
|---|---|
| 4 nodes, 2 candidacies, 1 restart | Sound, 14,887,541 states |
| 5 nodes, 1 candidacy, 1 restart | Sound, 24,225,849 states |
| 4 nodes, 2 or 3 restarts | Three searches ran out of memory at 34 million states, with no error |
