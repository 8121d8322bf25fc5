# Counted and attested stores

## The problem

Only a service that asks the gate could join. A vendor cannot, so its data was on no certificate. Letting it join as it is raised two dangers. Its word could pass for a fenced count,
and a late call to it could delete a reopened person's new rows. The first design accepted that second danger as a limit. It is a loss, so it had to go.

The choices below were made by reasoning. None was measured.

## Late calls

| Option | Verdict |
|---|---|
| The hub looks at its fences just before each call. | A paused hub, or a slow network, still delivers the call after the reopening. |
| Reopening waits a fixed time after the confirmation. | It trusts a clock for something with no bound. The patrol also calls long after the confirmation. |
| The hub commits the call, and then passes a barrier. | This was my first plan. A barrier shows only acknowledged fences, so it can miss a reopening that was committed just before. |
| **The hub commits the call, and the authority's answer says whom to spare.** | Chosen. The call and the reopening are ordered in one log. |

The authority counts each erasure's open calls in its table. A flag would not do: the retry's answer would clear it while the first call was still on its way. A count also needs no rule for
a hub that dies, since its calls simply stay open. The price is two more receipts for each pass, and an operator's word before reopening a subject whose call timed out. Reopening is rare, so that seemed right.

## Which level a certificate shows

Storing a level with each confirmation would have made every list and count read the table. Instead, raising a level withdraws every confirmation and ends the incarnation, and a start must name the present level.
So a confirmation that stands was made at the store's present level, and `settled` follows from ranges, as `complete` does.

My first idea for a raise was to treat the store as newly joined. Then earlier erasures are only counted, and get no guard. That is safe at a join because no write has been admitted. It is not safe at a raise, since
the library's writers have been asking the gate for weeks. So a raise has its own position, which only decides whose rows are of unknown age.

Writing that down showed a loss during the migration itself. An old writer gives a reopened subject rows and raises no guard, and the library's next write deletes them as leftovers. So in a counted store that has guards,
a hub counts before it admits a reopened subject's write.

## Old readers

`verify` of 0.3.0 counts the stores that have `verified`. A weaker store therefore has `counted` or `attested` in its place, and an old reader says "14 of 15". That needed no new format.
Java programs were told that two empty lists mean complete, so gRPC lists weaker stores as pending too.

## Waiting

A vendor may take days. As a failure, that would raise an alert and be retried every 25 s. `Engine.pauseFor` puts such an erasure in a queue of its own, which holds no thread and no lane.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A call to delete ends when the store answers it. Suppose that a call times out, or that its hub dies. A second call then settles the erasure, but nobody knows whether the first is still on its way.
`cenotaph reopen` refuses, and names the store. Ask the store's owner whether any request for that subject is still running. If none is, record that with `cenotaph attest`, and reopen.
In a counted store, an attestation only ends the calls, and never takes the place of a count.
A paused hub may hold a call that the store's owner cannot see. So while a call is open, `attest` asks every hub, and is refused until each has answered or is written off.

A recovery of the authority may lose the record of a call. So afterwards, `reopen` asks for that attestation for every subject who was erased before the recovery.

A hub never asks a weaker store about a reopened subject. If the store joins after the reopening, the certificate gives it the status `not_checked`.

A writer that does not use the library may have given a reopened subject new rows. The library cannot tell those from old ones. It leaves them alone, and that subject's writes and reads fail as `Unavailable`. After the raise, say whether the rows are old or new.

If a service's `delete` or `erase` throws, the library answers 504, because it cannot know that the work has stopped. The hub tries again, and reopening that subject then needs an attestation.

`removed` is not exact if a store leaves it out, has answered `waiting`, or is attested. A recovery of the authority can forget references, and the hubs then ask every store again.
