# An answer was dated too early

A store confirmed, and then withdrew that, as for an unlisted table. Then the last store confirmed. The erasure was partial throughout, yet `first_answered_at` had that last time, and the monthly report went by it. `first_completed_at` and `late` used the same time.

**Cause.** `Completion.firstCompletedAtMs` took each store's first confirmation, and allowed only for lapses. A withdrawal recorded when it began, but only the latest confirmation after it was stored, and that moves.

**Fix.** From level 6 each withdrawal records when it first ended, and counts as a gap, like a lapse. A withdrawal of many erasures ends in ranges, one record for each receipt's range. A set in memory says which erasures have had one, so the others cost no read.
Keeping one list of times for each range was rejected on paper, since every withdrawal would rewrite all ranges.

A withdrawal that began below level 6 dates nothing, so no date that 0.5.0 gave moves. An erasure keeps only its latest 100 withdrawals for failing sweeps.

**Test.** `test_a_withdrawn_confirmation_dates_no_answer`, which also withdraws a second time and requires the same date.
