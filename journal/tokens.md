# Getting revocations to every node

Tokens were fixed in each node's configuration. They had to change while running, and stay revoked through restarts.

| option | trouble |
|---|---|
| Ask the authority at each request | A round trip for each call, and nothing for a stream that is already open |
| Carry them in the directives on barrier replies, as pause and limit are | An agent whose store is down runs no barrier, nor does a node that is not registered, and both still answer calls. A store would also have to be open before it knew whom to refuse. |
| A stream of its own from each authority node | Chosen. It costs each node a connection to each of them, idle between changes, and needs no leader. |

The directives were the first plan. One reason for dropping them was a wrong guess: that a node which has lost its log runs no
barrier, so that a new operator could not call `accept-loss`. It does run one. The reasons in the table stand.

A node merges what it hears: the newest list says which tokens exist, and a revocation in any list stays for good. A plain union
looked simpler, but after a recovery from old state it would keep alive a token that the authority no longer knows, and so could
not revoke. Because nodes keep revocations, they can hand them back after a recovery. The authority takes a node's word only for
revocations older than its last recovery; otherwise any store could revoke anyone's token at any time.

The configured tokens enter the replicated list only by being revoked. Had they been copied in, taking one out of `node.json`
would no longer have ended it.

A saved list is not enough for a node that was down during the revocation, since the gate would hold the request and then admit
it. So a store waits for a majority's lists before it listens, while its engine opens. The wait is capped at 5 s, because a node
with no authority must still answer, and audit, its refusals.

An open gRPC call is checked at each message, by one look-up in an immutable map, rather than closed from outside when the list
changes. That needs no register of open calls, and a silent stream does no harm.

In 20 trials on loopback, on a shared and heavily loaded machine, the store had the revocation before the operator had the answer.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A connected node learns of a revocation one network message after the authority has saved it. The node then ends the token's open streams at
their next message. It also refuses a call whose body is still arriving, and a write that is still waiting to be checked.

A node that was down or cut off learns of the revocation before it serves rows again. The exception is a node with a lease,
which serves while it is cut off. Every node saves the list of revoked tokens, so neither a restart nor a recovery forgets one.

An authority node checks the token again after it has read an answer, so one that was paused shows a revoked token nothing newer than the revocation.

A node calls a well-formed token invalid only after it has asked a majority of the authority. If it cannot reach one, or learns of the token only then, it answers with the
reason `cut_off`, and the caller should ask again. The status is 421 for a write, 503 for any other HTTP call, and `UNAVAILABLE` over gRPC.

Each node has a token too, which opens no HTTP call. A store node may speak only for itself, copy its own shards, and send in its own store's refusals. A replica may follow its own primary. An authority node may read one subject's rows at a time, for exports and previews.
