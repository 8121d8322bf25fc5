# Raising a manual store's level blocked every erasure

Found by an independent tester of earlier leads. No connector serves a counted manual store, and a level cannot be lowered.

**Cause.** Nothing checked the new level.

**Fix.** The route first has a hub reach the store at that level.

**Cost.** The store and one hub must be up.

**Test.** `WeakerServicesTest.aStoreWithNoAddressWaitsForAPersonsWord`.
