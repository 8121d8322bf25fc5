# Two wrong answers about kept rows

Both were found by reading, and then reproduced with two services on MariaDB.

## holds-2: a hold was accepted that could not save every row

While a service with undated kept rows was down, a hold on the erased subject was accepted.

**Cause.** `KeptRowsHold` judged only the rows that had been reported.

**Fix.** The hold is refused while a fenced store is pending and has listed no kept rows. Weaker stores list none, and a vendor may take weeks, so they are not waited for. The price is that no such hold can be placed while a fenced store is down.

**Test.** `KeptRowsHoldTest`.

## guard-3: a local fence's guard passed for the answer "old"

A subject was reopened before a service with a local fence joined, and had only kept rows there. The store confirmed without asking about their age. Nothing was deleted.

**Cause.** `Sweeper` took a guard at the tombstone for the record of that answer, and `GuardPass` sets the same guard unasked. It has to, or a stale write would pass.

**A first fix failed.** It let the guard count only while the directives also held the answer. But a restore may bring other kept rows, `GuardPass` sets the guard again, and the earlier answer then covered them. Asking the authority at each sweep does not work, since it lets an answer be acted on only once.

**Fix.** The hub saves the answer in the service's database, beside its progress, so a restore takes it back. No guard stands for an answer any more. The progress alone could not serve, since a store may confirm before it declares a kept table. A hub of 0.5.0 drops the new field, and the operator is then asked again.

**Tests.** `SweeperTest.aLocalFencesGuardIsNoAnswerAboutKeptRows` and `aLocalFenceAsksAgainAboutKeptRowsThatARestoreBrings`.
