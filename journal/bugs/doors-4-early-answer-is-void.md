# An early answer of `old` was confirmed, and then ignored

Found by an independent tester of recent fixes. Since [hubs-4](hubs-4-old-holds-for-good.md), an answer is void if no rows wait for one, but the command still succeeded.

**Fix.** It is refused, and names `cenotaph recheck`.

**Cost.** So is a repeat of an answer that has been carried out.

**Test.** `TestimonyTest.anAnswerOfOldHoldsForOneIncarnationAndOneUse`.
