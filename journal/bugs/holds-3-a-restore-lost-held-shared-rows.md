# After a restore, PostgreSQL lost held rows that had a second owner

A kept row [waits for the authority's word](holds-1-no-hold-on-postgresqls-kept-rows.md) only while its erasure has a reminder. A restore from before the erasure has none, and the node asks only just before that erasure's own sweep.
Two things come sooner: the clearing of shared rows, and the sweep of the row's other owner. Each changed a held row that was past its date. This was found by reading, and `RestoredHoldTest` then showed both.

## The fix

An erasure that the database may have lost is marked with `n = 0`. A due row is not changed while an erased owner's erasure has that mark, and the authority's answer takes it off.
The agent's folder already gave its records back with that mark. The folder can be lost too, so an agent also marks every unswept fence that it finds or installs before its first lease. It cannot tell those from erasures that came while it was down, which therefore wait for the same question.

Reads do not go by the mark. Most such rows are not held and had been cleared before the restore, so showing them would bring an erased owner back. A read of one fails until the answer comes.

Giving each restored erasure a reminder was rejected on paper, since reads go by reminders.
