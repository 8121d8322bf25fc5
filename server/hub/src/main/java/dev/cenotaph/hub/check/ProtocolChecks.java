package dev.cenotaph.hub.check;

import static dev.cenotaph.hub.check.Deployment.TOMBSTONE;
import static dev.cenotaph.hub.check.Deployment.require;

import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.hub.service.ServiceAddress;
import dev.cenotaph.hub.service.ServiceCalls;
import dev.cenotaph.hub.service.ServiceClient;
import dev.cenotaph.hub.service.ServiceConnector;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The checks that make one call at a time. */
record ProtocolChecks(Deployment target) {
  private static final int LONG_PROGRESS = 100_000;

  /** Pairs of endings. Erasing an id with the first must spare one with the second. */
  static final List<List<String>> LOOK_ALIKES =
      List.of(
          List.of("Ann", "ann"),
          List.of("a%", "ab"),
          List.of("a_", "ab"),
          List.of("a", "ab"),
          List.of("'\"\\", "'\""));

  void token() throws StoreFailure {
    Map<String, @Nullable Object> calls = new LinkedHashMap<>();
    calls.put("/state", null);
    calls.put("/erase", target.nextCall(1, TOMBSTONE));
    calls.put("/count", Map.of("subjects", List.of()));
    for (var call : calls.entrySet()) {
      requireToken(target.service, call.getKey(), call.getValue());
    }
    requireTokenOfOptionalCalls(target.service);
  }

  static void requireToken(ServiceClient service, String path, @Nullable Object body)
      throws StoreFailure {
    int status = withWrongToken(service, path, body);
    require(status == 401, path + " answered a wrong token with " + status);
  }

  static void requireTokenOfOptionalCalls(ServiceClient service) throws StoreFailure {
    Map<String, Object> calls =
        Map.of(
            "/export", Map.of("subject", "check-nobody", "cursor", ""),
            "/resolve", Map.of("kind", "email", "value", "nobody@example.com"),
            "/identifiers", Map.of("subject", "check-nobody"));
    for (var call : calls.entrySet()) {
      int status = withWrongToken(service, call.getKey(), call.getValue());
      require(
          status == 401 || ServiceClient.NO_SUCH_CALL.contains(status),
          call.getKey() + " answered a wrong token with " + status);
    }
  }

  private static int withWrongToken(ServiceClient service, String path, @Nullable Object body)
      throws StoreFailure {
    ServiceAddress wrong = new ServiceAddress(service.address().url(), "not-the-token");
    return service.calls().send(wrong, path, body, Duration.ofSeconds(10)).status();
  }

  void mark() throws StoreFailure {
    PlayedGate.Subject subject = target.knownSubject();
    GuardedStore.Erase late = target.nextCall(1000, TOMBSTONE, subject);
    var save =
        new GuardedStore.Erase(
            late.expect(), UUID.randomUUID().toString(), "p".repeat(LONG_PROGRESS), 1, List.of());
    target.send(save);
    var saved =
        new GuardedStore.State(save.mark(), save.progress(), target.service.state().local());
    require(
        target.service.state().equals(saved),
        "/state does not show the mark, and all 100,000 characters of the progress");
    require(target.service.erase(save).isEmpty(), "a replayed call was not answered 409");
    require(target.service.erase(late).isEmpty(), "a call with an old mark was not answered 409");
    require(
        target.service.state().equals(saved)
            && target.rows(subject) > 0
            && target.count(subject).generation() == 1,
        "a call that was answered 409 changed something");
  }

  void erasure() throws StoreFailure {
    PlayedGate.Subject subject = target.knownSubject();
    require(target.shown(subject) > 0, "a live subject's rows are not shown");
    subject.generation = TOMBSTONE;
    require(target.shown(subject) == 0, "an erased subject's rows are shown before the sweep");
    require(
        target.write(subject, 1, 0) == 409, "a write that the gate refused was not answered 409");
    target.erase(subject);
    target.requireErased(subject, "after its sweep");
  }

  void chunks() throws StoreFailure {
    PlayedGate.Subject subject = target.knownSubject();
    target.store(subject, 1);
    target.store(subject, 1);
    ReadableStore.Count before = target.count(subject);
    long rows = before.rows();
    subject.generation = TOMBSTONE;
    GuardedStore.Removal none = target.send(target.nextCall(0, TOMBSTONE, subject)).get(0);
    require(
        none.removed() == 0 && target.count(subject).equals(under(TOMBSTONE, before)),
        "a limit of 0 must set the guard, and delete nothing");
    for (long calls = 0; calls <= rows; calls++) {
      GuardedStore.Removal one = target.send(target.nextCall(1, TOMBSTONE, subject)).get(0);
      if (one.done()) {
        target.requireErased(subject, "though /erase said done");
        return;
      }
      require(one.removed() >= 1, "/erase said more, and removed nothing");
    }
    throw new StoreFailure("/erase never answers done");
  }

  void batches() throws StoreFailure {
    PlayedGate.Subject stem = target.newSubject();
    // The ids are not in order, and one in the middle has rows.
    List<PlayedGate.Subject> all =
        IntStream.range(0, ServiceConnector.BATCH)
            .mapToObj(i -> target.beside(stem, Integer.toString(ServiceConnector.BATCH - i)))
            .toList();
    int known = 100;
    target.store(all.get(known), 1);
    List<ReadableStore.Count> counts =
        target.service.count(all.stream().map(one -> one.id).toList());
    List<GuardedStore.Removal> removals =
        target.send(target.nextCall(1000, TOMBSTONE, all.toArray(PlayedGate.Subject[]::new)));
    for (int i = 0; i < all.size(); i++) {
      require(
          (counts.get(i).rows() > 0) == (i == known) && counts.get(i).generation() == 1,
          "/count's results are not in the order asked");
      require(
          (removals.get(i).removed() > 0) == (i == known),
          "/erase's results are not in the order asked");
    }
  }

  void lookAlikes() throws StoreFailure {
    for (List<String> pair : LOOK_ALIKES) {
      PlayedGate.Subject stem = target.newSubject();
      PlayedGate.Subject erased = target.beside(stem, pair.get(0));
      PlayedGate.Subject spared = target.beside(stem, pair.get(1));
      target.store(spared, 1);
      long rows = target.rows(spared);
      target.store(erased, 1);
      target.erase(erased);
      String erasing = "erasing an id that ends in " + pair.get(0);
      require(target.rows(spared) == rows, erasing + " deleted rows of " + pair.get(1));
      require(target.write(spared, 1, 0) == 200, erasing + " fenced " + pair.get(1));
      target.requireErased(erased, "beside a look-alike");
    }
  }

  void deadGate() throws StoreFailure {
    PlayedGate.Subject subject = target.knownSubject();
    long rows = target.rows(subject);
    // The body still says that the write is accepted.
    subject.status = 503;
    CompletableFuture<Integer> write = target.startWrite(subject, 0);
    ServiceCalls.Answer read = target.test("read", Map.of("subject", subject.id));
    require(
        write.join() == 503, "a write with no verdict was answered " + write.join() + ", not 503");
    require(target.rows(subject) == rows, "a write with no verdict was stored");
    require(read.status() != 200, "a read with no verdict was answered 200");
  }

  void reopening() throws StoreFailure {
    PlayedGate.Subject subject = target.knownSubject();
    ReadableStore.Count before = target.count(subject);
    // Its old rows are still there, as they are after a restore.
    subject.generation = TOMBSTONE + 1;
    require(target.shown(subject) == 0, "a reopened subject's old rows are shown");
    require(
        target.write(subject, 1, 0) == 409, "a write of the old generation was not answered 409");
    if (!before.kept().isEmpty()) {
      require(
          target.write(subject, TOMBSTONE + 1, 0) != 200
              && target.count(subject).kept().equals(before.kept())
              && target.count(subject).generation() <= TOMBSTONE,
          "a reopened subject's write must fail while rows from before the erasure are kept");
      subject = target.newSubject();
      subject.generation = TOMBSTONE + 1;
    }
    target.store(subject, TOMBSTONE + 1);
    ReadableStore.Count renewed = under(TOMBSTONE + 1, before);
    require(
        target.count(subject).equals(renewed),
        "a reopened subject's first write must delete its old rows, and raise its guard");
    require(
        target.send(target.nextCall(1000, TOMBSTONE, subject)).get(0).done()
            && target.count(subject).equals(renewed),
        "a late sweep touched a reopened subject");
    require(target.shown(subject) > 0, "a reopened subject's new rows are not shown");
  }

  private static ReadableStore.Count under(long guard, ReadableStore.Count count) {
    return new ReadableStore.Count(count.rows(), guard, count.storedAs(), count.kept());
  }

  void undatedRows() throws StoreFailure {
    PlayedGate.Subject subject = target.knownSubject();
    ReadableStore.Count before = target.count(subject);
    subject.generation = TOMBSTONE + 1;
    subject.undated = true;
    require(
        target.write(subject, TOMBSTONE + 1, 0) != 200 && target.count(subject).equals(before),
        "a write that finds undated rows must fail, and change nothing");
  }

  void restoring() throws StoreFailure {
    PlayedGate.Subject subject = target.knownSubject();
    GuardedStore.State state = target.service.state();
    ReadableStore.Count count = target.count(subject);
    require(target.test("backup", Map.of()).status() == 200, "/test/backup failed");
    target.erase(subject);
    require(target.test("restore", Map.of()).status() == 200, "/test/restore failed");
    require(
        target.count(subject).equals(count),
        "a restore must bring back the rows and their guard together");
    require(
        target.service.state().equals(state),
        "a restore brought back rows, but not the mark and progress that went with them");
    require(target.shown(subject) == 0, "an erased subject's restored rows are shown");
  }

  void export() throws StoreFailure {
    PlayedGate.Subject subject = target.knownSubject();
    Optional<ReadableStore.Page> page = target.service.export(subject.id, "");
    if (page.isPresent()) {
      require(
          page.get().generation() == 1 && !page.get().items().isEmpty(),
          "/export does not give a live subject's rows and guard");
      require(
          target
              .service
              .export(target.newSubject().id, "")
              .filter(none -> none.items().isEmpty())
              .isPresent(),
          "/export gives rows of a subject that has none");
    }
  }
}
