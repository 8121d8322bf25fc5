# Renewing certificates with no restart

## The problem

The only way to replace a certificate was `init --new-keys`, which stops every node. In a trial on five hosts an app stalled for 37 s, and its PostgreSQL database refused queries for 33 s.
A company could not use its own CA, trust two at once, or renew anything short of everything. So certificates were made to last ten years.

## The design

A node uses TLS in four stacks: Jetty, gRPC's Netty, the frames transport and Ratis's own Netty. All four accept a key manager and a trust manager, which they ask at each handshake.
`LiveTls` holds one pair for the process, from gRPC's `AdvancedTlsX509KeyManager` and `AdvancedTlsX509TrustManager`. A thread looks at `node.json` every 2 s, so copying a bundle is the whole procedure.

| Option | Why it lost |
|---|---|
| Restart the nodes in turn, now that this is safe | A store with one copy, and an agent with no standby, would still be away each time. |
| Build new TLS contexts and channels | Every owner of a channel would need a way to swap it, and Ratis has none. |
| Send certificates through the authority | Private keys would be in its log and backups, and a node with an expired certificate could not fetch a new one. |
| Reload on a signal or an HTTP call | It adds a step for each node, and a container's changed file brings neither. |
| Pass `LiveTls` to each user | About 15 places build a channel from a `NodeConfig` alone. So it is found by the configuration's first material, in a static map. That is the ugly part. |

These were reasoned about and not built.

## Changing the CA

Trust the next CA, switch to it, and then drop the old one. Nodes that are one step apart always trust each other.

Open connections hide a mistake. A node that took a bad file would work until its connections broke, and a network blip would then cut off every such node at once.
So a running node checks new material first. Its certificate must be signed by a CA that the node already trusts, and the new list must still cover the node's present certificate.
A node that missed a step therefore refuses, and says so in its log and in a metric. It cannot tell that some other node has missed one.

A company's CA comes as an intermediate CA with its key. `init` must sign a certificate for every new node, and the trust anchor should sign nothing but this cluster's nodes.

## What was run

`CertificateChangeTest` takes six nodes on three hosts through all three steps, the last two under a writer, with no failed write and no change of process. It then restarts one host, whose nodes know only the new CA.
With an RSA intermediate CA from `openssl`, a cluster served and erased, and `curl` trusted a node by the root alone.

## Left open

- An app's client keeps the CAs that it was created with, so apps need a new client once for each change of CA.
- Certificates that a company issues one by one, with no CA key handed over, have no command.
- Nothing closes the connections that were made under an old certificate, and node tokens are still replaced only with a full stop.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A node looks at its `node.json` every two seconds, and takes up new TLS material by itself. Connections that are open stay open. Any other change in that file needs a restart.

Keys are ECDSA on P-256. A node's certificate lasts 10 years, and the CA's lasts 30.

A company's CA's key must be RSA or elliptic-curve, in PEM with no password. Nodes send the intermediate certificate with their own, so a browser that trusts your company's root trusts the console.

A node keeps what it has, and logs why, if the new material would cut it off:

- The certificate is for another node or address, is out of date, or does not match its key.
- It skips a step in changing the CA. Restart that node, since a start takes the file as it is.
