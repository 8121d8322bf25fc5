package dev.cenotaph.simulation.clients;

import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.simulation.checks.DiskChecks;
import dev.cenotaph.simulation.checks.RowChecks;
import dev.cenotaph.simulation.store.Row;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.store.Verdict;
import dev.cenotaph.simulation.world.World;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Applications and workers, which write and read. */
public final class Apps {
  private record Shown(List<Row> rows, boolean whole) {}

  private final World world;
  private final Caller caller;
  private final RowChecks rows;
  private final DiskChecks disks;

  public Apps(World world, RowChecks rows, DiskChecks disks) {
    this.world = world;
    this.rows = rows;
    this.disks = disks;
    caller = new Caller(world);
  }

  /** Sends a batch with one write for each generation. */
  public void write(
      StoreHost node, String subject, List<Long> generations, Consumer<Verdict> answered) {
    long sentAt = world.now();
    Consumer<Verdict> judge = rows.writing(node, subject).andThen(answered);
    caller.ask(
        node.anyProcess(),
        process ->
            process.write(
                // Ids are given on arrival, since a doubled request is judged twice.
                generations.stream().map(one -> new Row(world.nextId(), subject, one)).toList(),
                () -> disks.serving(process, sentAt)),
        verdicts -> verdicts.forEach(judge));
  }

  /** Sends writes that may have been sent before, and are to be stored once. */
  void send(StoreHost node, List<Row> batch, Sender sender, Consumer<List<Verdict>> answered) {
    long sentAt = world.now();
    Consumer<Verdict> judge = rows.resending(node, batch.get(0));
    caller.ask(
        node.anyProcess(),
        process -> process.write(batch, sender, () -> disks.serving(process, sentAt)),
        verdicts -> {
          verdicts.forEach(judge);
          answered.accept(verdicts);
        });
  }

  public void read(StoreHost node, String subject, Runnable answered) {
    long sentAt = world.now();
    BiConsumer<List<Row>, Boolean> judge = rows.reading(node, subject);
    caller.ask(
        node.anyProcess(),
        process ->
            process
                .read(subject, () -> disks.serving(process, sentAt))
                .thenApply(
                    shown -> new Shown(shown, !process.abandoned() || node.shard().isPresent())),
        shown -> {
          judge.accept(shown.rows, shown.whole);
          answered.run();
        });
  }
}
