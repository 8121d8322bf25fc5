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
