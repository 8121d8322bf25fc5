# A `count` of one statement turned off the search by name

Found by an independent tester of the libraries. `count` added up two subqueries, on `customers.id` and `orders.customer_id`. A numeric subject's erasure then completed beside a forgotten table with `customer_id`.

**Cause.** A statement that compares two columns was passed over, since one may be a tenant's.

**Fix.** Both libraries split a statement at `UNION`, and at a subquery that follows a plus or a comma. Each part names a column by itself.

**Wrong guess.** Leaving `id` out first would take the tenant in `tenant = ? AND id = ?` for the subject.

**Test.** `test_each_part_of_one_statement_names_a_column`, which was seen to fail without the fix.
