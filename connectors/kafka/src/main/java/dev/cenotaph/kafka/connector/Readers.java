package dev.cenotaph.kafka.connector;

import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.IsolationLevel;

/**
 * The consumers of one {@link Cleaner}, all made by the same clients.
 *
 * @param headers follows every partition. It sees aborted records too, since their bytes are there.
 * @param stored sees them as well, and fetches little at a time
 * @param stretches is the same for long looks
 * @param committed sees only the records that a group must be given
 */
record Readers(
    Clients clients, Consumer<Void, Void> headers, Edges stored, Edges stretches, Edges committed)
    implements AutoCloseable {
  private static final int BYTES_PER_FETCH = 1 << 20;

  Readers(Clients clients) {
    this(
        clients,
        clients.reader(BYTES_PER_FETCH, IsolationLevel.READ_UNCOMMITTED),
        new Edges(clients.reader(Edges.BYTES_PER_FETCH, IsolationLevel.READ_UNCOMMITTED)),
        new Edges(clients.reader(BYTES_PER_FETCH, IsolationLevel.READ_UNCOMMITTED)),
        new Edges(clients.reader(Edges.BYTES_PER_FETCH, IsolationLevel.READ_COMMITTED)));
  }

  @Override
  public void close() {
    Stream.of(headers, stored.consumer(), stretches.consumer(), committed.consumer())
        .forEach(Consumer::close);
  }
}
