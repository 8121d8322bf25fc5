package dev.cenotaph.agent;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.cenotaph.core.Io;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.StoreFaultException;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.v1.CountReply;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads of the store, each behind a barrier. The gate's memory budget bounds what waits. */
final class GatedReads implements Closeable {
  private static final int THREADS = 4;

  /** A request inside the gate of an incarnation that ends would otherwise never be answered. */
  private static final long PATIENCE_S = 30;

  private interface Read<T> {
    T from(AgentIncarnation now, ReadFilter filter) throws IOException;
  }

  private final Identity identity;
  private final Supplier<AgentIncarnation> incarnation;
  private final SharedCounts counts = new SharedCounts();
  private final ExecutorService readers =
      Executors.newFixedThreadPool(
          THREADS, new ThreadFactoryBuilder().setNameFormat("read-%d").setDaemon(true).build());

  GatedReads(NodeConfig config, Supplier<AgentIncarnation> incarnation) {
    identity = Identity.of(config);
    this.incarnation = incarnation;
  }

  Participant.Status status() {
    return incarnation.get().participant().status();
  }

  CompletableFuture<RowPage> list(String subject, String cursor, int limit) {
    checkArgument(
        limit >= 0 && limit <= Limits.PAGE_ROWS, "A page has at most %s rows", Limits.PAGE_ROWS);
    return read(
        subject,
        (now, filter) -> {
          ListCursors cursors = now.cursors();
          if (cursors.ends(cursor)) {
            return RowPage.getDefaultInstance();
          }
          RowPage page =
              now.store()
                  .list(subject, cursors.open(cursor), limit == 0 ? Limits.PAGE_ROWS : limit);
          List<StoreFault> faults = StoreFaults.stopping(faults(now.store()));
          if (!faults.isEmpty()) {
            // The export would lack rows, or could hold erased ones.
            throw new StoreFaultException(
                (StoreFaults.sentence(faults) + ". " + faults.get(0).getDetail()).strip());
          }
          if (filter.deadThrough(subject) == Long.MAX_VALUE) {
            return RowPage.getDefaultInstance();
          }
          List<Row> shown = page.getRowsList().stream().filter(row -> shows(filter, row)).toList();
          return page.toBuilder()
              .clearRows()
              .addAllRows(shown)
              .setNext(cursors.after(page))
              .build();
        });
  }

  CompletableFuture<Optional<Row>> get(String subject, String key) {
    return read(
        subject, (now, filter) -> now.store().get(subject, key).filter(row -> shows(filter, row)));
  }

  /** From the verifier, beneath the read filter. */
  CompletableFuture<Long> count(String subject) {
    return gated(subject, (now, filter) -> counts.count(now, subject));
  }

  CompletableFuture<CountReply> preview(String subject) {
    return gated(
        subject,
        (now, filter) ->
            counts
                .count(now, subject)
                .thenApplyAsync(
                    rows -> Io.call(() -> preview(now.store(), subject, rows)), readers));
  }

  private static CountReply preview(ExternalStore store, String subject, long rows)
      throws IOException {
    CountReply.Builder reply = CountReply.newBuilder().setRows(rows);
    Inspector inspector = store.verifier().asInspector().orElse(null);
    if (inspector != null) {
      reply.setPreview(inspector.preview(subject)).addAllFaults(faults(store));
    }
    return reply.build();
  }

  private static List<StoreFault> faults(ExternalStore store) throws IOException {
    Inspector inspector = store.verifier().asInspector().orElse(null);
    return inspector != null ? inspector.survey().getFaultsList() : List.of();
  }

  CompletableFuture<Long> barrier() {
    return inSession(AgentIncarnation::barrier);
  }

  private static boolean shows(ReadFilter filter, Row row) {
    return filter.shows(row.getSubject(), row.getGeneration());
  }

  private <T> CompletableFuture<T> read(String subject, Read<T> read) {
    return gated(
        subject,
        (now, filter) ->
            CompletableFuture.supplyAsync(() -> Io.call(() -> read.from(now, filter)), readers));
  }

  private <T> CompletableFuture<T> gated(
      String subject, BiFunction<AgentIncarnation, ReadFilter, CompletableFuture<T>> work) {
    checkArgument(identity.owns(Ids.subject(subject)), "Another shard owns this subject");
    return inSession(now -> now.participant().gate().read(filter -> work.apply(now, filter)));
  }

  private <T> CompletableFuture<T> inSession(
      Function<AgentIncarnation, CompletableFuture<T>> work) {
    return CompletableFuture.supplyAsync(incarnation, Runnable::run)
        .thenCompose(work)
        .orTimeout(PATIENCE_S, SECONDS);
  }

  @Override
  public void close() {
    readers.shutdownNow();
    counts.close();
  }
}
