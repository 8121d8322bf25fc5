# Certificates

## The signature

A certificate must be readable, survive reformatting, and be checkable with standard tools. A signature over the exact
bytes fails the second, and JWS with an encoded payload the first. So it is one more member, over the RFC 8785 form of
the rest. For ASCII text and small whole numbers that form is what `jq -cS` prints.

Canonical forms merge inputs by design, so the work was in finding which different documents share one:

| Change | Why it could pass | Guard |
|---|---|---|
| A member twice | A parser keeps one | Strict parsing |
| `7.00000000000000000001` for `7` | Numbers become doubles | Only whole numbers below 2^53 |
| `\ud800` for `?`, which an id may hold | Java encodes half a surrogate pair as `?` | The text must be encodable |
| Base64 with other spare bits, no padding, or a 65th byte | Lenient decoding | It must be 64 bytes and encode back to the same text |

`SignatureTest` tries each, and also changes and drops every byte in turn.

## Where the key lives

| Option | Against it |
|---|---|
| In each node's configuration | Rotation means new files on every host, and nodes disagree until the last restarts. |
| One key for each node | An auditor would need them all. |
| **In the audit group's state** | The Raft log, snapshots and backups hold the private key. |

Authority nodes share no other secret under which to encrypt it. Rotation is one command, atomic with its audit event.
The PEM lists every key, newest first, so a new key file verifies old certificates. The old key does not vouch for the
new one: a rotation is most needed when the old key is no longer trusted.

## The time of acknowledgement

Nothing recorded it. The command holds the time of the request, and the acknowledgement comes after the command is
applied: 125 ms later in one run of the demo on a loaded machine, and up to a whole lease later in general. Printing the
request's time would claim that writes were refused earlier than they were.

A second command in the fence group would double the erasure's Raft traffic. Instead the node that acknowledges notes
the position and the time, and commits its notes to the audit group every 100 ms. A note covers all earlier positions,
so a batch needs one. A lost note is replaced by a later one, or by the next checkpoint, and so the time can be late but
never early. A repeated request is acknowledged again, and must not move the time: a note is dropped if an earlier time
already covers its position.

## Signed when fetched

Storing a certificate for each erasure would cost a signature for each of 100,000 erasures/s, and be out of date at the
first purge. Nothing is stored; each copy is gathered and signed on request, and says when.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

- Stores that a hub reports together share the latest of their times, which is up to a second later than their own.
- `rows_removed` may be short after a fault, or if copies disagree, and `count_exact` is then false.
- Certificates from before feature level 6 were not kept.
- A document that 0.2.0 or earlier issued, or whose record a recovery lost, is unconfirmed once its key is replaced. It can be fetched again. If it is known to be older than any theft, a file with only its key's block verifies it.
- A store node records a backup, restore, scrub or repair on its own disk first, so the first three work while the authority is down. A repair does so only for a shard's only copy. That copy, and any of its replicas that crashed, must have heard from the authority since the log was lost.
- One page of a search of the audit trail reads at most 50,000 entries of each log.
