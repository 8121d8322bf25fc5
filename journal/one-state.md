# One state and one pair of first dates for every view

## The problem

`Completion.isComplete` meant only that no store was pending. The status, the list, the certificate, the report and two kinds of webhook each corrected that for kept rows, weaker stores and retired stores, and no two did it alike. A tester found eight ways in which one of them said "complete" or "in time" falsely (counsel-4, 9 to 13, 17 and 18), and two more showed in the console.

## What was done

- `ErasureState` gives the state of an erasure or a request, and `Remainders` its kept rows and whether a hold keeps them. The old name is now `awaitsNoStore`.
- Both first dates come from one search, `Completion.firstAtMs`: the first time after every first confirmation that lies in no gap. Lapses, withdrawals and recoveries are gaps for both. Kept rows and a weaker level are gaps only for completion (`Shortfalls`).
- Level 7 records the stamps that were missing: when a recovery's doubt ended, each span in which rows were kept, and a due date that had passed before it was changed.

`AgreeingViewsTest` takes random steps through the real HTTP API, and compares every view with a plain model after each.

## Options

**Storing the first dates** would be the surest. But one receipt, or one retirement, can answer millions of erasures at once, and the state machine would have to visit each, with its subject's shard in every store. Gaps are stored by range, so their cost follows the receipts.

**A retired store's kept rows** could have counted as gone everywhere, with the store named as unchecked. That would have made the views agree on a falsehood, since the rows are known to be there. They stay listed, with no date. The raise to level 7 counts those of earlier retirements again.

**A recheck's kept rows.** Sending them as an ordinary finding needs no new field, but a slow recheck could then overwrite a newer sweep's finding, and invent a lapse. Making the recheck wait for a sweep would hang it in a paused store. So it reports its count, and the authority asks the store to list the rows again if that differs from the record.

**A due date that has passed.** Refusing `due` would have been simpler, but a desk still needs a new date to work to. The change is allowed, and the missed date stays as the one by which the request is judged.

## What it cost

A mistyped due date that has passed stays late. After a recovery, an erasure that was open at that time costs one more read for each copy. Below level 7 the dates are worked out from what 0.6.0 recorded, so counsel-9, 13 and 18 end only with the raise.
