# callers-2: `put_many` stored nothing of a generator

**Found by** an independent tester of the apps' clients.

**How it showed.** `put_many(Write(...) for row in rows)` returned an empty list, which reads as no error, and stored none of 100 rows.

**Cause.** Its checks used the generator up, and a second pass found no writes.

**Fix.** It reads its input once, as in [callers-1](callers-1-put-many-stores-part-of-a-value.md), and now takes any iterable.

**Test.** `test_a_batch_stores_all_of_a_generator_and_of_wide_values`.

**Cost.** None.
