# Migrations dropped former holders without a word

## Found by

An independent tester of the PostgreSQL connector, in the fixes of [known-2](known-2-rows-that-lost-their-parent.md) and
[conn2-6](conn2-6-former-holders.md).

## How it showed

Ann's order was deleted, and her note stayed hers. After a change of the key's type, a `TRUNCATE` once the foreign key had been
dropped, or `detach` and `attach`, her erasure was complete without the note.

## Cause

`attach` deleted every entry of a retyped key, after it had looked for ownerless rows. The `TRUNCATE` trigger was generated empty
while the foreign key stood. `detach` did not count the entries as something to lose.

## Fix

`attach` drops only the entries that are no values of the new type, and ownerless rows are then a fault. The trigger looks for the
foreign key when it runs. `detach` refuses without `--force`.

## Test

`FormerHoldersTest.aChangeOfTypeKeepsTheirClaimOrIsAFault`, `soDoRowsWhoseForeignKeyWasDroppedBeforeATruncate` and
`detachSaysThatTheirClaimsWouldBeLost`.

## Cost

`detach` needs `--force` while any key has a former holder.

## What failed

Nothing.
