# Flow control in a store's APIs

None of these choices has been measured against its alternative.

- **Replies go through one sender thread.** Sending from the thread that reports an outcome would put gRPC's work on
  the write log's thread, and send one message for each batch. Outcomes are noted instead, and all that have gathered
  leave as one reply, with adjacent ids merged into runs.
- **A write stream is paused by its unread replies, not by its writes in flight.** A cap on writes in flight would
  leave later batches in the transport during an authority outage, where they would time out with an unknown outcome.
  The gate already bounds them and answers "overloaded". Only a client that does not read is stopped.
- **An HTTP call holds no thread at the gate.** Otherwise a ten-second outage would use up the server's threads and
  starve `/readyz`. It returns to a server thread to write its answer, since the node's own threads must not block.
- **A blob can vanish between being listed and being read.** Skipping it would drop an overwritten row from a list, so
  it is looked up again by key.
- **Reading another shard's subject is a 421**, because an empty list would be a wrong answer. A count is answered by
  any node: it says what that node holds.
- **A node's token reads only over gRPC**, where it is tied to the node's certificate. HTTP has no such check.
