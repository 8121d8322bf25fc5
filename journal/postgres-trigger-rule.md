# One rule for PostgreSQL's triggers

## The problem

For the fourth time, testers found erased values that a trigger had left under a complete erasure (ledgers-7 to 13, 21 and 22).
Release 0.6.0 looked in a trigger's text for known ways to copy, and for known ways to be harmless. What fitted neither passed.
Each fix had added a pattern, and ledgers-7 came from one of those.

## The options

| Option | What it catches | What it costs |
|---|---|---|
| More patterns | The 13 shapes that were found | The next shape passes. |
| Accept every trigger by name | All | Each `updated_at` needs an entry, and the entry goes on standing when the function changes. |
| Watch what triggers change at each app's write | All from then on | A comparison of rows in every write. It misses the copies from before the attach. |
| Clear whatever such a trigger writes | All | It destroys totals and other data that no rule lists. |
| **What code can see, against what it can write** | All that a trigger on a personal table does | Totals and histories beside cleared columns need an entry. |

## The choice

`Reach` splits the code into words, and follows no value and no condition. A column is seen if its name occurs, or a whole row
does. A column is written if it stands where the grammar has a target. Each doubt widens one of those sets, and code that cannot be
read must be accepted by name. `TriggerRule` then requires that code which sees an erased value writes only what is listed or
accepted. A sweep compares each row that stays before and after, and fails at a change that the same rule does not allow.

Two things are trusted, since the server and not the text says what they do: generated columns, and `tsvector_update_trigger`.
A timestamp that gets exactly the clock is spared when its trigger only compares whole rows, which is the usual `updated_at`.

A fault is remembered in `cenotaph.suspect`, since changing the trigger leaves its copies. That table is an addition to format 5,
which 0.6.0 passes over, so the upgrade needs no attach.

## What went

`choices.sql`, `made-from.sql`, all of `copies.sql` but the comparison, and the trial updates in `Blanking`. Their last form is in
release 0.6.0.

## What it costs

A search column that PL/pgSQL makes from a cleared column must now be listed, or become a generated one. A running total in an
anonymized row must be accepted. The drafted rules clear no column, so they attach as before.

## What it leaves

A trigger that copies from an ordinary row into another subject's ordinary row is taken for the app's own copy. To refuse that would
refuse every history table, since the text does not show whose the new row is.

## Wrong guesses

The first plan required every search column to be listed. But a listed column may not be filled in again, so each later update of an
anonymized row would have failed.
