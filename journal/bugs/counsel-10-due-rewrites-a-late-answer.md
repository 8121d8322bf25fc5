# counsel-10: `due` turns a late answer into one in time

**Found** by an independent tester of holds and proof. A settled erasure was late. A new store made it partial, `due` was accepted, and the report no longer said late.

**Cause.** The route tested the first completion, which a settled erasure lacks.

**Fix.** It tests the first answer. A date that passes with no answer also stays on record. See [one state](../one-state.md).

**Test.** `AgreeingViewsTest.everyViewAgrees`.

**Cost.** None.
