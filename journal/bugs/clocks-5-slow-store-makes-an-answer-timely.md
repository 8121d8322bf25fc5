# clocks-5: a store's slow clock made a late answer timely

**Found by** an independent tester who recorded a history of the core.

**How it showed.** A store node was down until after a due date, and came back an hour slow. The signed report then called the request answered in time.

**Cause.** `first_answered_at` was the store's own date of its count.

**Fix.** The first dates use a store's date only if it is within five seconds of the receipt's arrival at the authority, and otherwise the arrival. Always using the arrival would put `first_completed_at` a few milliseconds after every `verified_at`. Replacing the date when it is stored would lose the time of a count that was made during an outage.

**Test.** `EveryCopyTest.aStoresWrongClockDatesNoAnswer`.

**Cost.** A receipt that waited out an outage of the authority is dated at its end, for earlier erasures too. A verdict can still be wrong by five seconds.
