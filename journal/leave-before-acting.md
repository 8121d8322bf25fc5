# No destructive act goes by an old word

## The problem

A sweep needs nobody's leave, because a durable tombstone has made its rows dead for good. Other deletions have no such fact behind them: a topic's trim, a table's expiry, rows that an operator has called old, kept rows that fall due, and a vendor's call. Each had its own test of whether it might go ahead, and testers broke most of them.

- A hub that was cut off trimmed a paused topic, since it read the last orders that it had heard (topics-3).
- A hub remembered one answer of "old" for good, and deleted a later table's rows by it (lakehouse-1).
- A hold was accepted for every row that an erasure listed, but enforced only for some (counsel-1 and 3), and refused when it could have saved rows (counsel-2, 5 and 6).
- A hold could fall between the hub's question and the vendor's call (hunches-9).

## The rule

Plan, ask the authority, and then do exactly that plan. No answer means no act. A hub that is frozen after the answer does only what was allowed, because its plan cannot grow.

| Act | Who asks, and how |
|---|---|
| A background store's trim, rewrite or expiry | `Job.requireLeave`: a barrier, which brings the orders, and a new question about each answer of "old" |
| A service's kept rows | `Turns.held`, as before, and now for reopened subjects too |
| PostgreSQL's kept rows | `unless_held`, for every erasure that the row names |
| A vendor's call | One announcement, which names the live subjects that share the identifier |

## Options

**How a background store asks.** A receipt would also prove that the incarnation is current, but it is a commit, and Kafka trims every 10 s. A barrier is a read, and two hubs may clean at once by design. So a receipt is sent only while an answer of "old" is in use.

**When an answer ends.** Taking it out of a set is not enough, since a connector may hold a plan that was made with it. The hub ends the whole run instead, and the connector starts afresh. That costs one new look at the store for each batch of answers. A change of settings ends the incarnation, to which the authority binds every answer.

**A row that stays only because another subject's kept row refers to it.** The first idea was to make the child wait for the holds of all its ancestors. That needs a second recursive query, and it fails: an ancestor's reminder is at its *last* child's date, so an earlier child would have waited years for an answer. Instead the parent waits for its own erasure's answer, as a row that is due at minus infinity. Only its own sweep deletes it, and that sweep has just asked. It waits only for a reminder within five minutes, or the patrol would pass over stray rows of every erasure that keeps any.

**Dropping a rule.** With no rule, nothing asks about holds. Remembering dropped rules would need a new table in the schema, so `attach` refuses, and says to shorten the rule first.

**A hold that is too late for a vendor.** Refusing it would leave the subject unprotected in every other store. It is placed, and its answer names the vendor.

## What it cost

Each act costs a barrier, and nothing is trimmed while the authority is out of reach. A hold can now be placed on an erased subject of whom nothing turns out to be kept, so its answer says that the subject is erased already.
