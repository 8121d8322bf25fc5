# Checking PostgreSQL erasures against a model

Each rule of ownership had its own test, but the rules combine: a row may be shared, anonymized, referred to by a kept row and two
joins from its owner, all at once. `RandomSchemaTest` makes 3 to 7 such tables from a seed, erases five subjects one or two at a
time, and compares rows, values, visibility, previews, exports, counts and refusals with `OwnershipModel`, which has no SQL.

## What it found

Four of the first 168 seeds failed in one way. An anonymized row had two links, one of which had no column to cut. That link's owner
was erased first, and the row rightly stayed for the other. When the other was erased, only that owner's claim was ended, so the first
one's came back to life and hid the row. Anonymizing now ends every such claim when no live owner is left. Seeds 169 to 400 then passed.

It also showed an app's update of one row in a table of ten taking about a second, behind a policy with several deep joins. The test
turns off just-in-time compiling for the app, which took the slowest seed looked at from 38 s to 13 s on a busy machine.

## Where the model was wrong

- It called a row kept when it stays for a live owner and has no column to cut. No erasure would change that row, so it is shared.
- It expected kept rows that are due among a check's `rows`. They are reported as retained until they are swept.

## What it leaves out

Reopening, keys of several columns, and writes during a sweep have only their own tests. It never anonymizes a shared row's reference
to another personal row, because that rule itself takes the reference from the other owners.
