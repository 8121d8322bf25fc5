# The known server

A process with a local fence asked a hub once, and then trusted its database for as long as the server and the epoch stood still. A writable replica, a deposed primary, a retired store and a reloaded dump all stand still (localfence-3 to 7, and the leads L18 and L19).

Asking again is not enough. A process that has the old primary and no hub cannot tell a failover from an outage, and it must go on in an outage. So either it stops after a lease, or acknowledgements wait.

| Option | Verdict |
|---|---|
| A lease on the trust | It ends the local fence's one purpose, to ride out any outage. |
| Save the server's name beside the epoch, in the database | It needs no new feature level. But a server that is loaded from a dump older than the local fence has no name, and takes the new one unnoticed. |
| **Keep the name in the authority** | Chosen. No restore of the service reaches it, and the libraries store nothing for it. It works only from level 7. |

The first report names the server. A report from another is set aside as `new_server`, its guards do not count, and the hub raises `server_changed`. Repeating the order adopts it. If the hubs find the old server again, the wait ends by itself.

The hub answers the name to `/vouch`, and the process compares. Sending it in the request would have got 400 from a hub of 0.6.0. `/erase` carries the name too, because the hub's calls may reach two instances on two servers, and a replica has the same mark. The model finds that as `CALL_ON_ANY_SERVER`.

## What a name is made of

It must outlast a restart, or every restart needs an operator. PostgreSQL's address was rejected, since a container changes it. The timeline comes from the name of the current WAL file, because the control file's lags until the first checkpoint after a promotion. MariaDB has no `server_uuid`, so its host name counts, and a renamed container asks for the command once. The name is read only once the epoch is above 1, so a service at the gate never runs that query.

A copy of the files that is started with no promotion has the same name. For that, and below level 7, the trust also ends when a hub has called the guards behind for ten seconds. A process then asks the gate while the hubs cannot reach its service, and stops if they then fail too. One second was rejected, since any burst of erasures would do that.

## The model

`localfence.pml` with `SERVERS` has two live servers, replication, dumps and a process on each. It is sound in 43,384 states, and each of five rules gives a counterexample when taken away. It assumes that a process has looked between the last guard and a reload. Without that, a restore that undoes only the last second's guards passes until the hub sets them again.
