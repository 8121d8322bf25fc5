# The process witnesses, whatever copies it has

## The problem

The rolls of witnesses name nodes, and since 0.6.0 a node has one mark. But its `Witness` called only for the copies that it ran, and the authority counted a node only if every copy that had ever started there had called. So a node fell silent, or half silent, whenever a copy moved away. Two testers met that in five ways: [journeys-1](bugs/journeys-1-restart-during-a-rebalance.md), [journeys-2](bugs/journeys-2-drain-beside-a-dead-store.md), [runbook-4](bugs/runbook-4-abandoned-rebalance.md), [runbook-5](bugs/runbook-5-restart-during-a-move.md) and [runbook-8](bugs/runbook-8-drains-that-end-together.md).

`witness.pml` had missed it, because it checked only safety and let a node that had left go on calling. With `MOVES` it also checks that the nodes which still call are enough. It finds both flaws: `SILENT_WITHOUT_COPIES` and `DRAIN_ENDS_EARLY`.

## The options

| Option | Why not |
|---|---|
| Seat a stand-in for every copy whose deletion is unreported | That extends the patch that had failed. The hand-over comes after the report, so three of the five finds would stay. |
| Drop a drained node from the rolls at once | That is the model's `LEAVES_AT_ONCE`, which undoes erasures. |
| **The process calls from its start to its exit** | Chosen. |

## The rule

- A store node's witness calls with `no_copy` while it runs none. The authority hears it for as long as a roll names the node.
- One call with a mark of this history vouches for the node.
- `node drain --wait` ends only once the node is on neither roll. `GET /v1/nodes` lists those that still are.

Release 0.7.0 does not serve at level 5, so the calls for single copies and the marks in each copy's files went too, with `NodeMoves.witnessUntilReported`. Those files are still read.

## The cost

A drain ends after the hand-over. A spare node makes two refused calls a second to each member. Members of 0.6.0 still count copies, so the fix holds once the members are upgraded.
