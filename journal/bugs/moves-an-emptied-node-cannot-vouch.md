# A node that had deleted its last copy could not vouch

A node's witness spoke only for running copies. So a node fell silent when it deleted its last one, but the authority counted it until the report of that deletion was committed.
If the whole authority restarted in between, it might need that node to vouch, and the report needs an authority that has been vouched for. Only `hold confirm` ended the wait. Nothing was lost.

Seed 55 of `MovesUnderFaultsTest` met it once the relays had gone, which changed what each seed draws. A store of one node was moving to a second, and the move was abandoned.

`NodeMoves` now has the witness speak for a deleted copy until the deletion is reported, after a restart too. `NodeMovesTest` checks that, and the simulation's `EmptiedNode` does the same.
