package dev.cenotaph.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.AckRequest;
import dev.cenotaph.protocol.v1.CatchUpReply;
import dev.cenotaph.protocol.v1.CatchUpRequest;
import dev.cenotaph.protocol.v1.CountEachReply;
import dev.cenotaph.protocol.v1.CountEachRequest;
import dev.cenotaph.protocol.v1.CountReply;
import dev.cenotaph.protocol.v1.CountRequest;
import dev.cenotaph.protocol.v1.GetRequest;
import dev.cenotaph.protocol.v1.ListRequest;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.RowsGrpc;
import dev.cenotaph.protocol.v1.SearchRequest;
import dev.cenotaph.protocol.v1.TakeRequest;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * One store, with each request routed to the primary of the shard that owns its subject.
 * Thread-safe.
 *
 * <p>Futures and callbacks complete on a network thread, so what is chained on them must not block.
 * A write's future never fails: it gives an {@link Outcome}. A read's fails with a {@link
 * io.grpc.StatusRuntimeException}, UNAVAILABLE if the shard is down or cannot verify the read.
 *
 * <p>Requests ride through a takeover until their deadline, and a write that is sent again is
 * stored once. Writes also wait for a shard's only copy to restart, but reads then fail at once.
 */
public final class StoreClient {
  private final String name;
  private final StoreKind kind;
  private final StoreRoutes routes;
  private final StoreShardList shards;
  private final Duration deadline;
  private final Scans rows;
  private final Scans deadLetters;
  private final StoreWriter writer;

  /**
   * The number of shards that the app was first given, by which it may be scanning. 0 until then.
   */
  private final AtomicInteger firstShown = new AtomicInteger();

  StoreClient(
      String name, StoreKind kind, StoreRoutes routes, ClientOptions options, Executor uploads) {
    this.name = name;
    this.kind = kind;
    this.routes = routes;
    shards = new StoreShardList(name, kind, routes, options);
    deadline = options.deadline();
    rows = new Scans(routes, shards, RowsGrpc.getScanMethod(), deadline);
    deadLetters = new Scans(routes, shards, RowsGrpc.getDeadLettersMethod(), deadline);
    writer = new StoreWriter(kind, this::owner, deadline, uploads);
  }

  public String name() {
    return name;
  }

  /** It doubles when the store is split. A new client first waits to hear the shard map. */
  public int shards() {
    int shards = routes.awaitOwners().shards();
    firstShown.compareAndSet(0, shards);
    return shards;
  }

  /** A split changes it. A new client first waits to hear the shard map. */
  public int shardOf(String subject) {
    return routes.awaitOwners().shardOf(subject);
  }

  /** The names of the nodes that hold a copy of the shard. */
  public List<String> copies(int shard) {
    return shards.get(shard).route().copies().stream().map(Connection::node).toList();
  }

  /** The name of the node that this client takes to be the shard's primary. */
  public String primary(int shard) {
    return shards.get(shard).route().choice().node.node();
  }

  /**
   * Sends a write, first waiting while its shard has too many in flight. Not for use in a callback.
   * One thread's accepted writes to one subject apply in the order sent.
   */
  public CompletableFuture<Outcome> write(Write write) throws InterruptedException {
    return writer.write(write);
  }

  /** Like {@link #write}, but gives {@link Outcome.Overloaded} at once rather than wait. */
  public CompletableFuture<Outcome> tryWrite(Write write) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    tryWrite(write, outcome::complete);
    return outcome;
  }

  /** Like {@link #tryWrite(Write)}. The callback runs exactly once, perhaps before this returns. */
  public void tryWrite(Write write, Consumer<Outcome> callback) {
    writer.tryWrite(write, true, callback);
  }

  /**
   * Streams a value of up to 64 MiB to a blob store, and blocks until the outcome is known. The
   * value is kept in memory meanwhile, to be sent again after a takeover, unless the JVM's uploads
   * would then hold over a quarter of its heap.
   *
   * @throws IOException if {@code value} cannot be read, in which case nothing is stored
   */
  public Outcome upload(String subject, long generation, String key, InputStream value)
      throws IOException, InterruptedException {
    Write row = Write.put(subject, generation, key, ByteString.EMPTY);
    String flaw = kind == StoreKind.BLOB ? row.flaw(0) : name + " is not a blob store";
    if (flaw != null) {
      return new Outcome.Invalid(flaw);
    }
    writer.awaitEarlier(subject);
    try (UploadValue pieces = UploadValue.of(value)) {
      return new Upload(() -> owner(subject), deadline, row, pieces).run();
    }
  }

  /** One row with its whole value. */
  public CompletableFuture<Optional<Row>> get(String subject, String key) {
    GetRequest request = getRequest(subject, key);
    return Scope.acrossSplits(() -> shards.reads(routes.shardOf(subject)).get(request));
  }

  /**
   * Streams a row's value, and blocks until it is all written. If this throws, the part written so
   * far must be discarded.
   *
   * @return false if there is no such row
   */
  public boolean download(String subject, String key, OutputStream to)
      throws IOException, InterruptedException {
    return new Download(() -> owner(subject), deadline, getRequest(subject, key), to).run();
  }

  /** The same for a row of a {@link #list}, which an external store may give any text as a key. */
  public boolean download(Row listed, OutputStream to) throws IOException, InterruptedException {
    String subject = Ids.subject(listed.getSubject());
    GetRequest request =
        GetRequest.newBuilder().setSubject(subject).setKey(listed.getKey()).build();
    return new Download(() -> owner(subject), deadline, request, to).run();
  }

  /** A page of one subject's rows. The first page's cursor is empty, as is the last one's next. */
  public CompletableFuture<RowPage> list(String subject, String cursor, int limit) {
    ListRequest request =
        ListRequest.newBuilder()
            .setSubject(Ids.subject(subject))
            .setCursor(cursor)
            .setLimit(limit)
            .build();
    return Scope.acrossSplits(() -> shards.reads(routes.shardOf(subject)).list(request));
  }

  /**
   * A page of the whole store's rows, one shard after another. Its cursor stays valid through any
   * number of splits, and in any client. A page may be empty and not be the last.
   */
  public CompletableFuture<RowPage> scan(String cursor, int limit) {
    return rows.whole(cursor, limit);
  }

  /**
   * A page of all subjects' rows on one shard. On an append log, an offset is a cursor too.
   *
   * @param modulus the number of {@link #shards} that the caller goes by. Once the shard has been
   *     split, this fails with FAILED_PRECONDITION. Go on from the same cursor in both {@code
   *     shard} and {@code shard + modulus}, with twice the modulus.
   */
  public CompletableFuture<RowPage> scan(int shard, int modulus, String cursor, int limit) {
    return rows.ofShard(new ScanCursor.Part(shard, modulus, cursor), limit);
  }

  /** The same, by the number of shards that this client first gave. So a split makes it fail. */
  public CompletableFuture<RowPage> scan(int shard, String cursor, int limit) {
    return scan(shard, firstShown(), cursor, limit);
  }

  /**
   * Up to {@code limit} matches: each shard's best, then each shard's second best, and so on. A
   * shard gives at most {@link Limits#PAGE_ROWS}, so this fails if it would have to give more.
   */
  public CompletableFuture<List<Row>> search(String query, int limit) {
    SearchRequest request = SearchRequest.newBuilder().setQuery(query).setLimit(limit).build();
    Function<ScanCursor.Part, CompletableFuture<List<Row>>> onShard =
        part ->
            searchOn(
                request.toBuilder().setShard(part.residue()).setModulus(part.modulus()).build(),
                new ArrayList<>());
    return Scope.acrossSplits(
            () -> Futures.all(ScanCursor.parse("", routes.owners()).left(), onShard))
        .thenApply(matches -> interleave(matches, limit));
  }

  private CompletableFuture<List<Row>> searchOn(SearchRequest request, List<Row> found) {
    return call(shards.get(request.getShard()), RowsGrpc.getSearchMethod(), request)
        .thenCompose(
            page -> {
              found.addAll(page.getRowsList());
              return page.getNext().isEmpty()
                  ? CompletableFuture.completedFuture(List.copyOf(found))
                  : searchOn(request.toBuilder().setCursor(page.getNext()).build(), found);
            });
  }

  /** How many rows of any generation the store really holds, hidden ones included. */
  public CompletableFuture<Long> count(String subject) {
    CountRequest request =
        CountRequest.newBuilder().setSubject(Ids.subject(subject)).setOnPrimary(true).build();
    return Scope.acrossSplits(() -> call(owner(subject), RowsGrpc.getCountMethod(), request))
        .thenApply(CountReply::getRows);
  }

  /** As {@link #count(String)}, on one of the {@link #copies} of the subject's shard. */
  public CompletableFuture<Long> count(String subject, String node) {
    CountRequest request = CountRequest.newBuilder().setSubject(Ids.subject(subject)).build();
    return owner(subject)
        .callCopy(node, RowsGrpc.getCountMethod(), request, deadline)
        .thenApply(CountReply::getRows);
  }

  /** A count, with what an erasure would do in each table if the store can tell. Nodes only. */
  public CompletableFuture<CountReply> preview(String subject) {
    return preview(subject, deadline);
  }

  /** The same. A built-in store stops counting once {@code patience} has passed. */
  public CompletableFuture<CountReply> preview(String subject, Duration patience) {
    CountRequest request =
        CountRequest.newBuilder().setSubject(Ids.subject(subject)).setPreview(true).build();
    return Scope.acrossSplits(
        () -> owner(subject).call(RowsGrpc.getCountMethod(), request, patience));
  }

  /** What one shard of a built-in store holds of each of up to 1,000 subjects, as in a count. */
  public CompletableFuture<List<Long>> countEach(int shard, List<String> subjects) {
    CountEachRequest request = countEachRequest(shard, subjects).setOnPrimary(true).build();
    return call(shards.get(shard), RowsGrpc.getCountEachMethod(), request)
        .thenApply(CountEachReply::getRowsList);
  }

  /** As {@link #countEach(int, List)}, on one of the shard's {@link #copies}. */
  public CompletableFuture<List<Long>> countEach(int shard, String node, List<String> subjects) {
    return shards
        .get(shard)
        .callCopy(
            node,
            RowsGrpc.getCountEachMethod(),
            countEachRequest(shard, subjects).build(),
            deadline)
        .thenApply(CountEachReply::getRowsList);
  }

  /**
   * Passes a barrier for an external store. It completes once the store that holds the subject has
   * every erasure acknowledged before the call, and gives the position of its fences.
   */
  public CompletableFuture<Long> catchUp(String subject) {
    return call(owner(subject), RowsGrpc.getCatchUpMethod(), CatchUpRequest.getDefaultInstance())
        .thenApply(CatchUpReply::getPosition);
  }

  /**
   * Takes jobs from one shard of a queue. {@link Workers} does this and the rest of a worker's job.
   * Ask for the number of {@link #shards} afresh in each round, since a split gives jobs to new
   * ones.
   *
   * @param visibility how long until a job that is not acknowledged is handed out again
   * @param wait how long to wait for a job if there is none
   */
  public CompletableFuture<List<Row>> take(int shard, int max, Duration visibility, Duration wait) {
    TakeRequest request =
        TakeRequest.newBuilder()
            .setShard(shard)
            .setMax(max)
            .setVisibilityMs(Math.toIntExact(visibility.toMillis()))
            .setWaitMs(Math.toIntExact(wait.toMillis()))
            .build();
    return shards
        .get(shard)
        .collect(RowsGrpc.getTakeMethod(), request, deadline, wait)
        .thenApply(pages -> pages.get(0).getRowsList());
  }

  /**
   * Removes jobs from the shard that they came from. A job's id is the {@link Row#getOffset} that
   * {@link #take} gave. Safe to repeat. If that shard never handed out some of the ids, the others
   * take effect and the call fails with NOT_FOUND.
   */
  public CompletableFuture<Void> ack(int shard, Collection<Long> jobIds) {
    return ack(shard, 0, jobIds);
  }

  /** Removes each job from the shard that has its subject now, which a split may have changed. */
  CompletableFuture<?> ack(List<Job> jobs) {
    return Scope.acrossSplits(
        () -> {
          ShardMap table = routes.owners();
          Map<Integer, List<Long>> ids = new TreeMap<>();
          jobs.forEach(
              job ->
                  ids.computeIfAbsent(table.shardOf(job.subject()), first -> new ArrayList<>())
                      .add(job.id()));
          return Futures.all(
              List.copyOf(ids.entrySet()),
              own -> ack(own.getKey(), table.modulus(own.getKey()), own.getValue()));
        });
  }

  private CompletableFuture<Void> ack(int shard, int modulus, Collection<Long> jobIds) {
    AckRequest request =
        AckRequest.newBuilder().setShard(shard).setModulus(modulus).addAllJobIds(jobIds).build();
    return call(shards.get(shard), RowsGrpc.getAckMethod(), request)
        .thenAccept(
            reply -> {
              if (reply.getUnknownJobIdsCount() > 0) {
                throw Status.NOT_FOUND
                    .withDescription(
                        String.format(
                            Locale.ROOT,
                            "Shard %d of %s never handed out %d of these jobs, such as %d",
                            shard,
                            name,
                            reply.getUnknownJobIdsCount(),
                            reply.getUnknownJobIds(0)))
                    .asRuntimeException();
              }
            });
  }

  /** A page of the jobs that a queue has stopped handing out, as in {@link #scan(String, int)}. */
  public CompletableFuture<RowPage> deadLetters(String cursor, int limit) {
    return deadLetters.whole(cursor, limit);
  }

  /** Those of one shard, as in {@link #scan(int, String, int)}. */
  public CompletableFuture<RowPage> deadLetters(int shard, String cursor, int limit) {
    return deadLetters.ofShard(new ScanCursor.Part(shard, firstShown(), cursor), limit);
  }

  /** Unlike {@link #shards}, this never waits. */
  int knownShards() {
    return shards.count();
  }

  /** Whether a write replaces its row, so that writes to different rows may go in any order. */
  boolean replacesRows() {
    return kind == StoreKind.KEY_VALUE || kind == StoreKind.BLOB || kind == StoreKind.SEARCH;
  }

  /** See {@link StoreShardList#onServing}. */
  Runnable onServing(IntConsumer listener) {
    return shards.onServing(listener);
  }

  StoreWriter writer() {
    return writer;
  }

  boolean closed() {
    return shards.get(0).route().closed();
  }

  void close() {
    shards.close();
    routes.close();
  }

  private <Q, R> CompletableFuture<R> call(Shard shard, MethodDescriptor<Q, R> method, Q request) {
    return shard.call(method, request, deadline);
  }

  private Shard owner(String subject) {
    return shards.get(routes.shardOf(subject));
  }

  private static GetRequest getRequest(String subject, String key) {
    return GetRequest.newBuilder().setSubject(Ids.subject(subject)).setKey(Ids.key(key)).build();
  }

  private static CountEachRequest.Builder countEachRequest(int shard, List<String> subjects) {
    CountEachRequest.Builder request = CountEachRequest.newBuilder().setShard(shard);
    subjects.forEach(subject -> request.addSubjects(Ids.subject(subject)));
    return request;
  }

  private int firstShown() {
    shards();
    return firstShown.get();
  }

  private static List<Row> interleave(List<List<Row>> pages, int limit) {
    int longest = pages.stream().mapToInt(List::size).max().orElse(0);
    checkArgument(
        limit <= Limits.PAGE_ROWS
            || longest < Limits.PAGE_ROWS
            || pages.stream().mapToInt(List::size).sum() >= limit,
        "A shard gives at most %s matches; lower the limit, or narrow the query",
        Limits.PAGE_ROWS);
    return IntStream.range(0, longest)
        .boxed()
        .flatMap(
            rank -> pages.stream().filter(page -> rank < page.size()).map(page -> page.get(rank)))
        .limit(limit)
        .toList();
  }
}
