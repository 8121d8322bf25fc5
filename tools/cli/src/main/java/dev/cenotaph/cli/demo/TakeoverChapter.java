package dev.cenotaph.cli.demo;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import dev.cenotaph.cli.remote.ShardStatus;
import dev.cenotaph.client.Write;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The demo's chapter in which a store with three copies loses its primary, disk and all. */
record TakeoverChapter(
    Narrator narrator,
    DemoCluster demoCluster,
    Operator operator,
    Business business,
    String store) {
  private static final int WRITES_ON_EACH_SIDE = 500;

  void tell(List<Customer> customers, Customer erased) throws IOException {
    narrator.chapter("The machine of the " + store + "'s primary is destroyed, in the rush hour");
    narrator.await("three copies in sync", () -> operator.shard(store).whole());
    Rush rush = business.startRush(store, customers);
    awaitMoreWrites(rush);
    ShardStatus before = operator.shard(store);
    String lost = Objects.requireNonNull(before.primary());
    demoCluster.destroy(lost);
    narrator.say(
        "Killed %s after %d confirmed writes, and deleted its data, log and backups.",
        lost, rush.confirmed().size());
    awaitMoreWrites(rush);
    String successor = Objects.requireNonNullElse(operator.shard(store).primary(), lost);
    narrator.check(!successor.equals(lost), "%s takes over, with no operator.", successor);
    rush.stop();
    narrator.await("the last writes of the rush", rush::settled);
    List<Write> confirmed = rush.confirmed();
    narrator.check(
        rush.settled(),
        "No write failed, and the longest waited %d ms.",
        rush.longestWait().toMillis());
    narrator.check(
        missing(confirmed) == 0,
        "All %d confirmed writes are read back, each with its value.",
        confirmed.size());

    demoCluster.start(lost);
    narrator.say("Started %s on an empty disk.", lost);
    narrator.await(
        lost + " to be rebuilt", () -> demoCluster.serves(lost) && operator.shard(store).whole());
    Customer busy = customers.get(0);
    long written = confirmed.stream().filter(write -> write.subject().equals(busy.id())).count();
    narrator.check(
        operator.api().count(lost, busy.id()) >= written
            && operator.api().count(lost, erased.id()) == 0,
        "It is rebuilt from the others, with the rows of %s and none of %s.",
        busy.name(),
        erased.name());
  }

  private void awaitMoreWrites(Rush rush) throws IOException {
    int goal = rush.confirmed().size() + WRITES_ON_EACH_SIDE;
    narrator.await(
        "writes to the " + store, () -> rush.settled() || rush.confirmed().size() >= goal);
  }

  private long missing(List<Write> confirmed) {
    long missing = 0;
    for (List<Write> writes : confirmed.stream().collect(groupingBy(Write::subject)).values()) {
      Map<String, ByteString> stored = rowsOf(writes.get(0).subject());
      missing += writes.stream().filter(w -> !w.value().equals(stored.get(w.key()))).count();
    }
    return missing;
  }

  private Map<String, ByteString> rowsOf(String subject) {
    Map<String, ByteString> rows = new HashMap<>();
    String after = "";
    do {
      RowPage page =
          narrator.await("a read", business.store(store).list(subject, after, Limits.PAGE_ROWS));
      rows.putAll(page.getRowsList().stream().collect(toMap(Row::getKey, Row::getValue)));
      after = page.getNext();
    } while (!after.isEmpty());
    return rows;
  }
}
