# `old` after `new` was accepted, and deleted nothing

Found by an independent tester of hubs and services. The command promised a deletion, and the export still had the row.

**Cause.** The guard was already above the tombstone, and any later answer was accepted.

**Fix.** From level 5, the opposite answer is refused once a hub has acted. A first version refused `old` after any `new`. That was wrong for buckets, where no hub acts on `new`.

**Cost.** Such rows must be deleted by hand.

**Test.** `TestimonyTest.rowsThatAHubHasKeptCannotBeCalledOld`.
