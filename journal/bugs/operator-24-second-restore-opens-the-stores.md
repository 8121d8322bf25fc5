# operator-24: a second restore opened the stores

**Found by** an independent tester of the operator's tools.

**How it showed.** After a total loss, the first restore closed the stores. A second one, from a newer backup, opened them, and an erased subject's write was accepted.

**Cause.** The emptied stores took marks from the first recovery, and vouched with them.

**Fix.** A mark says whether the stores were closed, and a recovery that meets such a mark closes them again. See [What a mark vouches for](../what-a-mark-vouches-for.md).

**Test.** `LostFactsTest.norDoesOneThatWasGivenOutWhileTheStoresWereClosed`.
