# Retiring a weaker store completed erasures that it never carried out

Found by an independent tester of earlier leads. Those became `complete`, while the ones that it had counted stayed `settled`.

**Cause.** Only confirmed erasures counted as weakened.

**Fix.** So does every erasure up to the retirement.

**Cost.** A weaker store that is added by mistake and retired leaves all earlier erasures settled.

**Test.** `TestimonyTest.retiringTheStoreCompletesNoErasureThatItNeverCarriedOut`.
