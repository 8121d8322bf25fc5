package dev.cenotaph.kafka.connector;

import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.IsolationLevel;

/**
 * The consumers of one {@link Cleaner}, all made by the same clients.
 *
 * @param headers follows every partition. It sees aborted records too, since their bytes are there.
 * @param stored sees them as well
 * @param committed sees only the records that a group must be given
 */
record Readers(Clients clients, Consumer<Void, Void> headers, Edges stored, Edges committed)
    implements AutoCloseable {
  private static final int BYTES_PER_FETCH = 1 << 20;

  Readers(Clients clients) {
    this(
        clients,
        clients.reader(BYTES_PER_FETCH, IsolationLevel.READ_UNCOMMITTED),
        new Edges(clients.reader(Edges.BYTES_PER_FETCH, IsolationLevel.READ_UNCOMMITTED)),
        new Edges(clients.reader(Edges.BYTES_PER_FETCH, IsolationLevel.READ_COMMITTED)));
  }

  @Override
  public void close() {
    try (headers;
        var one = stored.consumer();
        var other = committed.consumer()) {
      // Each is closed even if another fails.
    }
  }
}
