# Retention in services, and what a regulator asks for

## The problem

In an adoption trial, a ledger that had to stay for five years left its erasure `partial` for five years, the same word as for a failing store. A service could give no date. A court's hold on the erased customer was refused, and the evidence was deleted on schedule.
Settled erasures had no date of answer. Adding one store made them all partial, and a certificate that had been fetched before was refused.

## Kept rows

An erasure that only keeps rows is now `settled`. That changed only how the state is shown, so it needs no feature level. Exit code 7 and the webhook `erasure.retained` still tell it from weaker evidence.

| Who deletes a due row | Verdict |
|---|---|
| The service, as before | Still allowed. No hold can save such rows, so a hold is refused. |
| The hub, by a list of held erasures in its directives | Rejected. A hub that is behind or cut off would delete under a hold that was acknowledged. |
| **The hub, after asking the authority** | Chosen. It is the question that a vendor's call already asks, so a hold, its grace period and a recovery's doubt all apply. A hold that comes between the answer and the call is missed. |

The hub's clock says when to ask, and the database's says what is due. So a hub with a wrong clock deletes nothing early. Rows that are still there an hour past their date, after an order to delete them, make the erasure partial.
The hub remembers only dates within the next hour, since its patrol counts every erasure.

A hold on kept rows is flagged. A recovery ends the holds of a subject whose tombstone it finds, which would have ended exactly these.

PostgreSQL's agent asks the same question, but [a row's date itself waits for the answer](bugs/holds-1-no-hold-on-postgresqls-kept-rows.md).

## The record

`first_answered_at` is the time at which every store had first confirmed, which was already worked out for `late`. It is not stored, since that would cost a record for each erasure.

A certificate is signed afresh at each fetch. With 400 stores, keeping every copy would let a polling client fill the disks. So the audit group keeps one for each conclusion, compressed.

A month can have millions of requests, so the report is one pass in stretches of 256, and the CSV ends with the signed totals and the digest of its rows. Two separate calls could not have been signed as one, since erasures move on between them.

A month of 300,000 erasures in 14 stores first failed, because the command waited only 15 s for the JSON. It now waits 30 minutes, as does the console. A line also no longer reads each store's counts and purges. The JSON then took 19 s and the CSV 21 s, in one run on 8 cores of a machine at a load of 100. What the fewer reads gain by themselves was not measured.
