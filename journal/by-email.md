# Requests by e-mail address

## The problem

An address is a valid id. `cenotaph erase ann@example.com` therefore made a tombstone for it, found no row, and gave a `complete` certificate. Ann's data lived on under `cus-1042`, and her address was in the fence log for good.

A directory service gives the right way to ask. It does nothing about the wrong way, which needed a rule of its own.

## Refusing an address

| Option | Verdict |
|---|---|
| Warn in the preview | `--yes` and the API have no preview, and the warning about typos was already there. |
| Refuse only in a cluster that has a directory | The wrong answer stays in every other cluster. |
| Refuse every id that looks like an address | Every program of a cluster whose ids are addresses would stop erasing. |
| **Refuse it unless some store has a row of it, or the caller insists** | Chosen |

The check runs before the proposal, because a refused command is in the Raft log too.

At first three routes each called the check. Holds were left out on purpose, since a refused hold protects nobody. But a hold on an address protects nobody either, and it put the address in the audit log.
It also made the address a known subject, which could then be erased. Reopenings had simply been forgotten. So the check moved to the two ways into the logs (`SubjectScreen`), where it finds the ids by their fields' names.

A client sends one request to several authority nodes. One sending can erase the rows while another is counting them, so the check reads the fences again before it refuses.
`AddressGuardTest` plays that order.

A hash of an address cannot be recognized, and neither can a phone number. Those still end in `nothing_found`.

## Vendors that need the address

The design let a vendor declare what it needs. Then any service could collect the addresses of erased people by changing its own answer, so an operator grants it.

The directory must outlast those vendors. Their progress could travel in the hubs' directives, but each erasure would then send every hub the whole list of stores again. So the directory's saga asks the authority for
its turn, by the same receipts that announce calls to weaker stores. That costs one commit for each pass.

A vendor's reference such as "Removed ann@example.com" would put the address on the certificate, so the hub removes what it passed.

`WeakerServicesTest` makes the wrong requests and the right one, and then searches every file of the cluster for the address.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

Cenotaph refuses any call that would record an id that looks like an address, unless it is a known subject. That covers erasures, holds, reopenings, exports and rechecks. A subject is known if some store has a row of it, or if it has ever had an erasure, a request or a hold. So `cenotaph hold place ann@example.com` exits with 4, and the HTTP API answers 409. One such id refuses the whole call.

If your ids really are addresses, add `--literal-ids` to `erase` or `hold place`, or send `"literal_ids": true`. You need that for a subject that has no row, while the only store with its rows is down, and for over 500 addresses in one call.

The hub fetches the address from the directory, and passes it in each target as `"identifiers": {"email": "ann@example.com"}`. It saves none of it. If the vendor repeats the address in its reference, the hub replaces it with `*`. That covers its percent-encoded and base64 forms, its common hashes, and the part before the `@`.

The vendor erases everyone who has that address. So the hub first resolves it, and waits while another of its subjects is under a legal hold. Since a hold can be lifted by mistake, it also waits for a grace period after the hold, and while that subject's own request waits. The directory's `/resolve` must therefore answer for each kind that a vendor needs.

An erasure that was requested before a restore of the directory stays in doubt even once the addresses are back. A restore can also bring back an address from before an earlier erasure. A service that takes over from a retired directory may have been swept already. The vendor is then given nothing, and the erasure stays partial. The same happens if the directory fails while an erasure waits, and then has no row of the subject. Have the vendor erase the person, and record that with `cenotaph attest`.

A vendor may declare `"needs": ["email"]` in its `/state`. It is then shown as faulty until an operator has added it with `--needs`. It is never given an identifier on its own word. The directory keeps its addresses meanwhile, and also until a new vendor has first answered.
