# A change of links took rows from their owner

## Found by

An independent tester of PostgreSQL under a Django app.

## How it showed

Messages joined users by phone number, and Bob had Ann's old number. The link moved to a new column with the same values. Her message became
Bob's, and outlasted her erasure. A shared row whose link had been cleared lost that owner in the same way.

## Cause

A new link got its stamp from the join alone. `Census` counts only the rows that become nobody's or stop being hidden.

## Fix

`ReplacedLinks` hands the old stamp to the link that replaces it, where the new one leads to nobody or has a copy of a reusable key.
It then compares each row's old stamp with its new owners, and refuses a change that loses one.

Handing over under every reusable key was written first. It would have undone a deliberate change from the sender's number to the receiver's.

## Cost

A replacement that is meant to give rows to other owners needs the table in `accept`. The table is read twice more under the locks.

## Test

`ReplacedLinksTest.itKeepsItsOwners` and `aLinkThatNamesSomeoneElseIsRefused`, which failed without the fix
