# open-23: a store node's stolen keys cannot be withdrawn without a full stop

## Found by

A caveat in the manual. This part of the entry is open.

## What holds, by the code

Under TLS, a node's token opens no gRPC call without that node's certificate (`Callers`). An authority member's token is withdrawn by `authority remove`, with no stop.

## What is left

A thief who has a store node's whole `node.json` is that node, and can confirm a sweep that never ran. `init --new-keys` shuts the thief out, but needs a stop of every host.

Each node takes the other nodes' tokens from its own file. Withdrawing one while the cluster serves needs a command, a replicated record that stores witness and a recovery merges, and a time in which both tokens work.
That is a new feature, and none of it was built. The fault model assumes that nodes do not lie.
