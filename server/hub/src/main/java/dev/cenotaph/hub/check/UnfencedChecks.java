package dev.cenotaph.hub.check;

import static dev.cenotaph.hub.check.Deployment.require;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Io;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.hub.connector.UnfencedStore;
import dev.cenotaph.hub.service.ServiceClient;
import dev.cenotaph.hub.service.ServiceConnector;
import dev.cenotaph.hub.service.UnfencedClient;
import dev.cenotaph.protocol.StoreLevel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** The checks of a counted or attested service, which has no gate to play. */
record UnfencedChecks(UnfencedClient store) {
  private static final int LIMIT = 1000;

  /** A test deployment must not take days. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  Map<String, Io.Action> all() {
    Map<String, Io.Action> checks = new LinkedHashMap<>();
    checks.put("wrong token", this::token);
    checks.put("unknown subjects and repeats", this::repeats);
    if (store.level() == StoreLevel.COUNTED) {
      checks.put("chunks", this::chunks);
      checks.put("batches", this::batches);
      checks.put("look-alike ids", this::lookAlikes);
      checks.put("rows that come back", this::comeBack);
    }
    return checks;
  }

  private void token() throws StoreFailure {
    ProtocolChecks.requireToken(store.service(), "/state", null);
    ProtocolChecks.requireToken(
        store.service(), "/erase", Map.of("limit", 1, "targets", List.of()));
    if (store.level() == StoreLevel.COUNTED) {
      ProtocolChecks.requireToken(store.service(), "/count", Map.of("subjects", List.of()));
    }
    ProtocolChecks.requireTokenOfOptionalCalls(store.service());
  }

  /** The client checks the form of each answer. */
  private void repeats() throws StoreFailure {
    List<String> subjects = List.of(newSubject(), newSubject());
    erase(subjects, LIMIT);
    erase(subjects, LIMIT);
  }

  private void chunks() throws StoreFailure {
    String subject = newSubject();
    for (int i = 0; i < 3; i++) {
      write(subject);
    }
    sweep(subject, 1);
  }

  private void batches() throws StoreFailure {
    List<String> all =
        Stream.generate(UnfencedChecks::newSubject).limit(ServiceConnector.BATCH).toList();
    int known = 100;
    write(all.get(known));
    List<ReadableStore.Count> counts = store.count(all);
    for (int i = 0; i < all.size(); i++) {
      require(
          (counts.get(i).rows() > 0) == (i == known),
          "/count's results are not in the order asked");
    }
    boolean done = erase(all, LIMIT).get(known).status() == UnfencedStore.Status.DONE;
    require(!done || rows(all.get(known)) == 0, "a subject in the middle of a batch kept its rows");
  }

  private void lookAlikes() throws StoreFailure {
    for (List<String> pair : ProtocolChecks.LOOK_ALIKES) {
      String stem = newSubject();
      write(stem + pair.get(1));
      long rows = rows(stem + pair.get(1));
      write(stem + pair.get(0));
      sweep(stem + pair.get(0), LIMIT);
      require(
          rows(stem + pair.get(1)) == rows,
          "erasing an id that ends in " + pair.get(0) + " deleted rows of " + pair.get(1));
    }
  }

  /** The patrol repeats a finished request, which must not be answered from memory. */
  private void comeBack() throws StoreFailure {
    String subject = newSubject();
    for (int i = 0; i < 2; i++) {
      write(subject);
      sweep(subject, LIMIT);
    }
  }

  private void sweep(String subject, int limit) throws StoreFailure {
    Stopwatch waited = Stopwatch.createStarted();
    while (erase(List.of(subject), limit).get(0).status() != UnfencedStore.Status.DONE) {
      require(
          waited.elapsed().compareTo(PATIENCE) < 0,
          "/erase did not answer done within " + PATIENCE.toSeconds() + " s");
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
    require(rows(subject) == 0, "an erased subject has rows, though /erase said done");
  }

  private List<UnfencedStore.Answer> erase(List<String> subjects, int limit) throws StoreFailure {
    List<String> needs = store.needs();
    return store.erase(
        Lists.transform(
            subjects,
            subject ->
                new UnfencedStore.Request(
                    subject,
                    Deployment.TOMBSTONE,
                    Maps.toMap(needs, kind -> TextNode.valueOf(subject + "@example.invalid")))),
        limit);
  }

  private void write(String subject) throws StoreFailure {
    ServiceClient service = store.service();
    service
        .calls()
        .send(service.address(), "/test/write", Map.of("subject", subject), PATIENCE)
        .json();
    require(rows(subject) > 0, "a write left no row that /count sees");
  }

  private long rows(String subject) throws StoreFailure {
    return store.count(List.of(subject)).get(0).rows();
  }

  private static String newSubject() {
    return "check-" + UUID.randomUUID() + "-";
  }
}
