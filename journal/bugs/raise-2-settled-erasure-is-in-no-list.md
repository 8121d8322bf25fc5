# raise-2: a settled erasure is in no list until the raise

**Found by** an independent tester of the fixes to kept rows. No release has it.

**How it showed.** At feature level 6, an erasure with a retired store's kept rows was `settled`, but was in none of the lists by state. It was seen once.

**Cause.** By reading, its state follows the new rule at once, while retired stores' kept rows are counted again only at the raise to level 7.

**Still open.** The raise ends it.

**Test.** It has none yet.
