# An answer is dated too early

Open. `test_a_withdrawn_confirmation_dates_no_answer` in `sdk/python/tests/test_tables.py` is expected to fail.

A store confirms, and then withdraws that, as for an unlisted table. Then the last store confirms. The erasure is partial throughout, yet `first_answered_at` has that last time, and the monthly report goes by it. `first_completed_at` and `late` use the same time.

`Completion.firstCompletedAtMs` takes each store's first confirmation, and allows only for lapses. A withdrawal records when it began, but only the latest confirmation after it is stored, and that moves. The fix is to store when each withdrawal first ended, and treat it as a lapse.
