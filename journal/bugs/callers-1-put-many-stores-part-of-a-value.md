# callers-1: `put_many` confirmed part of a value

**Found by** an independent tester of the apps' clients.

**How it showed.** A `memoryview` of 20,000 floats was confirmed, and the row had 20,000 of its 160,000 bytes.

**Cause.** `put_many` converted each value to check it, dropped the result, and sent the original. Its length was then the number of items.

**Fix.** The libraries copy and convert their input once, at the door, and keep only that. `put_many` builds its own `Write` for each that it is given. The same rule ends [callers-2](callers-2-put-many-drops-a-generators-writes.md) and [callers-8](callers-8-put-many-garbles-a-typed-array.md). Java's values are immutable already.

**Test.** `test_a_batch_stores_all_of_a_generator_and_of_wide_values`.

**Cost.** A value that is not `bytes` stays copied for the length of the call.
