# Metrics, logs, the API file and the audit of upkeep

None of these choices was benchmarked: the machine was shared, with a load average over 100.

## Auditing a store node's backups and restores

Only the authority can write the audit log, and these actions happen on store nodes.

| Option | Verdict |
|---|---|
| The node asks the authority first, and refuses if it cannot | Rejected: no backup during an outage, and a restore runs on a stopped node |
| The command line reports the action | Rejected: `curl` would go unaudited |
| Ride on receipts, as the patrol's findings do | Rejected: they are not saved on the node, and a restore has no running participant |
| Sync a small file, act, and ship the file until the authority takes it | Chosen |

The call waits up to 3 s for the shipping, so the event is normally there when it returns. The price is that the record is
the node's word, and that one not yet shipped is lost with the log folder.

## Metrics

Counting partial erasures as receipts are applied would add work to the state machine, and need rebuilding after each
snapshot. The gauges instead read the unconfirmed entries when scraped, which is nothing on a healthy cluster and grows
with a backlog. Barriers are timed for one round in 16, and the log once a frame, so no write reads a clock for a metric.

## The OpenAPI file

Generating it from annotations would make it agree with the code by construction, and hide an accidental change to the
public interface. It is a plain file instead. Its objects forbid unknown members, so a new field fails `OpenApiTest`
until it is described. The test learns the real routes from `GET /v1/routes` on running nodes.

## Logs

Rolling the file that a process's standard error points at does not work, because the process keeps writing to the
renamed file. So Logback owns `node.log`, and `output.log` keeps only what precedes or ends logging.

## Javadoc jars

Binding them to `package` would slow every build. They are bound to `install`, where Maven's default execution would run
before them, so that execution is replaced by one declared last.
