# The search took JSON's field names for ids

Found by an independent tester of recent fixes. It was never released. A table of products with `{"max": 9}` kept the erasure of the customer `max` partial. While he was live, every count scanned that table, and erasures stalled.

**Cause.** The search that [outer-16](outer-16-forgotten-table.md) added read every quoted string.

**Fix.** Both libraries leave out a string that a colon follows.

**Cost.** An id that is only ever a field's name is missed. A large table whose JSON values do hold subjects is still scanned at each count, until it is in `count` or `kept`.

**Test.** `test_ids_are_found_in_json`, and its like in TypeScript.
