# A cascade deleted kept rows

## Found by
Reading the guards of kept rows, which covered `TRUNCATE` and `DROP`, and then a test.

## How it showed
An erased customer's kept sale referred to a product, `ON DELETE CASCADE`. The app deleted the products that no sale referred to. It could not
see that sale, so the product went, and the sale with it.

## Cause
A foreign key's action passes beneath row-level security, and nothing judged deletes. The model of the random tests had the same mistake.

## Fix
A trigger refuses a cascade's delete of a hidden, kept row with `2BP01`, unless the caller's role can see such rows.

## Test
`KeptRowGuardTest.noCascadeDeletesAKeptRowThatItsCauserCannotSee`. `OwnershipModel` now requires the refusal too.
