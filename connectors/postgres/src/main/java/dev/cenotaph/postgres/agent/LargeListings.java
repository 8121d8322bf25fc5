package dev.cenotaph.postgres.agent;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.postgres.catalog.Sql;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The listings of subjects with many rows. The server takes longer to copy such a result than a
 * caller waits for a page, so that happens on a thread and a connection of its own. Meanwhile the
 * pages are empty. Any thread may call.
 */
final class LargeListings implements Closeable {
  private static final int MOST_WAITING = 8;
  private static final Duration PATIENCE = Duration.ofMillis(250);

  private final Database.Link link;
  private final HeldRows held = new HeldRows();
  private final ThreadLoop loop = new ThreadLoop("postgres-listings");
  private final AtomicInteger waiting = new AtomicInteger();

  /** By the name that their cursors have. */
  private final Cache<String, CompletableFuture<HeldRows.Place>> copies =
      CacheBuilder.newBuilder().maximumSize(64).build();

  LargeListings(Database database) throws IOException {
    link = database.patientLink("listings");
  }

  /** Has the subject's rows copied, and returns the listing's first place at once. */
  HeldRows.Place begin(String subject, Sql.Work<String> query, List<Object> values)
      throws IOException {
    if (waiting.get() >= MOST_WAITING) {
      throw new IOException("Too many large listings are waiting; try again later");
    }
    String name = UUID.randomUUID().toString();
    CompletableFuture<HeldRows.Place> copy = new CompletableFuture<>();
    copies.put(name, copy);
    waiting.incrementAndGet();
    loop.execute(
        () -> {
          try {
            copy.complete(
                link.acrossTables(sql -> held.hold(sql, subject, query.run(sql), values)));
          } catch (IOException | RuntimeException e) {
            copy.completeExceptionally(e);
          } finally {
            waiting.decrementAndGet();
          }
        });
    return new HeldRows.Place(name, 0);
  }

  boolean has(HeldRows.Place place) {
    return copies.getIfPresent(place.name()) != null;
  }

  /** As {@link HeldRows#read}. It is empty while the connection is making any copy. */
  OptionalLong read(String subject, HeldRows.Place from, Sql.Reader<Boolean> wantsMore)
      throws IOException {
    if (isBusy()) {
      Uninterruptibles.sleepUninterruptibly(PATIENCE);
      return OptionalLong.empty();
    }
    CompletableFuture<HeldRows.Place> copy = copies.getIfPresent(from.name());
    checkArgument(copy != null, "The listing was left too long; start it again");
    try {
      HeldRows.Place place = new HeldRows.Place(copy.join().name(), from.rows());
      return OptionalLong.of(link.transaction(sql -> held.read(sql, subject, place, wantsMore)));
    } catch (CompletionException e) {
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  void dropAbandoned() throws IOException {
    for (String name : isBusy() ? List.<String>of() : held.idle()) {
      link.transaction(sql -> held.close(sql, name));
    }
  }

  void dropErased() throws IOException {
    link.transaction(held::closeErased);
  }

  private boolean isBusy() {
    return waiting.get() > 0;
  }

  @Override
  public void close() {
    loop.shutDown();
  }
}
