package dev.cenotaph.system;

import dev.cenotaph.agent.Agent;
import dev.cenotaph.agent.ExternalStore;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.http.NodeProcess;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.RetainingEngine;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.protocol.v1.CoveredTable.Rule;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.PositionSet;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.SubjectPreview;
import dev.cenotaph.protocol.v1.Survey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An external store made of empty files, which a test can change under it. A subject's one row in a
 * table is {@code TABLE/SUBJECT}, and any file in {@code copies} is a fault. A file's time of last
 * change is when its row or reminder falls due.
 */
public final class KeepingStore implements ExternalStore, RetainingEngine, Inspector {
  static final String ACCOUNTS = "accounts";
  static final String CHECKS = "checks";
  static final String COPIES = "copies";
  static final String WHY = "AML <b>records</b>";
  private static final String REMINDERS = "reminders";

  private final Path root;

  KeepingStore(Path root) {
    this.root = root;
  }

  /** Takes its folder, and its node.json. */
  public static void main(String[] args) {
    KeepingStore store = new KeepingStore(Path.of(args[0]));
    NodeProcess.run(Arrays.copyOfRange(args, 1, 2), node -> Agent.start(node, () -> store));
  }

  void put(String folder, String name, long dueAtMs) throws IOException {
    Path file = Files.createDirectories(root.resolve(folder)).resolve(name);
    Path fresh = Files.createTempFile(root, "fresh", "");
    Files.setLastModifiedTime(fresh, FileTime.fromMillis(dueAtMs));
    Files.move(fresh, file, StandardCopyOption.ATOMIC_MOVE);
  }

  boolean has(String folder, String name) {
    return Files.exists(root.resolve(folder).resolve(name));
  }

  boolean delete(String folder, String name) {
    return Io.call(() -> Files.deleteIfExists(root.resolve(folder).resolve(name)));
  }

  private long dueAtMs(String folder, String name) {
    return root.resolve(folder).resolve(name).toFile().lastModified();
  }

  private List<String> names(String folder) {
    String[] names = root.resolve(folder).toFile().list();
    return names == null ? List.of() : List.of(names);
  }

  private long rows(String table, String subject) {
    return has(table, subject) ? 1 : 0;
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) {
    return targets.stream().map(Target::subject).mapToLong(this::sweep).toArray();
  }

  private long sweep(String subject) {
    boolean due = dueAtMs(CHECKS, subject) <= System.currentTimeMillis();
    return (delete(ACCOUNTS, subject) ? 1L : 0) + (due && delete(CHECKS, subject) ? 1 : 0);
  }

  @Override
  public void commit(Positions progress) throws IOException {
    Path fresh = Files.write(root.resolve("progress.new"), progress.toMessage().toByteArray());
    Files.move(fresh, root.resolve("progress"), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public Positions progress() throws IOException {
    Path file = root.resolve("progress");
    return Files.exists(file)
        ? Positions.from(PositionSet.parseFrom(Files.readAllBytes(file)))
        : Positions.NONE;
  }

  @Override
  public void remind(Map<Long, Long> dueAtMsByPosition) {
    dueAtMsByPosition.forEach((at, dueAtMs) -> Io.run(() -> put(REMINDERS, "" + at, dueAtMs)));
  }

  @Override
  public void dropReminders(Positions positions) {
    positions.stream().forEach(at -> delete(REMINDERS, "" + at));
  }

  @Override
  public Positions due(long throughMs, int limit) {
    return Positions.of(
        names(REMINDERS).stream()
            .filter(at -> dueAtMs(REMINDERS, at) <= throughMs)
            .mapToLong(Long::parseLong)
            .toArray());
  }

  @Override
  public long[] count(List<Target> targets) {
    return targets.stream()
        .map(Target::subject)
        .mapToLong(subject -> rows(ACCOUNTS, subject) + rows(CHECKS, subject))
        .toArray();
  }

  @Override
  public Survey survey() {
    Survey.Builder survey = Survey.newBuilder().setNowMs(System.currentTimeMillis());
    survey.addTablesBuilder().setTable(ACCOUNTS).setRule(Rule.DELETE).setDirect(true);
    survey.addTablesBuilder().setTable(CHECKS).setRule(Rule.KEEP).addVia(ACCOUNTS);
    for (String copy : names(COPIES)) {
      survey
          .addFaultsBuilder()
          .setKind(StoreFault.Kind.COPY)
          .setName(copy)
          .setDetail("Drop it.")
          .setMayHoldErasedRows(true);
    }
    return survey.build();
  }

  @Override
  public List<Finding> inspect(List<Target> targets) {
    return targets.stream().map(Target::subject).map(this::inspect).toList();
  }

  private Finding inspect(String subject) {
    Finding.Builder finding =
        Finding.newBuilder().setRows(rows(ACCOUNTS, subject)).addAllStoredAs(spellings(subject));
    long dueAtMs = dueAtMs(CHECKS, subject);
    if (dueAtMs != 0) {
      finding
          .addRetainedBuilder()
          .setTable(CHECKS)
          .setRows(1)
          .setWhy(WHY)
          .setFirstDueMs(dueAtMs)
          .setUntilMs(dueAtMs);
    }
    return finding.build();
  }

  private List<String> spellings(String subject) {
    return names(ACCOUNTS).stream()
        .filter(id -> !id.equals(subject) && subject.matches("0+" + id))
        .toList();
  }

  @Override
  public SubjectPreview preview(String subject) {
    SubjectPreview.Builder preview = SubjectPreview.newBuilder().addAllStoredAs(spellings(subject));
    if (has(ACCOUNTS, subject)) {
      preview.addTablesBuilder().setTable(ACCOUNTS).setDeleted(1);
    }
    if (has(CHECKS, subject)) {
      preview
          .addTablesBuilder()
          .setTable(CHECKS)
          .setKept(1)
          .setWhyKept(WHY)
          .setKeptUntilMs(dueAtMs(CHECKS, subject));
    }
    if (subject.equals("joint")) {
      preview
          .addTablesBuilder()
          .setTable(ACCOUNTS)
          .setAnonymized(2)
          .setShared(3)
          .setBlocking(4)
          .setWhyBlocking("loans refer to them");
    }
    return preview.build();
  }

  @Override
  public Engine engine() {
    return this;
  }

  @Override
  public Verifier verifier() {
    return this;
  }

  @Override
  public Custody custody() {
    return null;
  }

  @Override
  public void check() {}

  @Override
  public RowPage list(String subject, String cursor, int limit) {
    return RowPage.newBuilder().addAllRows(get(subject, ACCOUNTS).stream().toList()).build();
  }

  @Override
  public Optional<Row> get(String subject, String key) {
    return Optional.of(Row.newBuilder().setSubject(subject).setKey(key).setGeneration(1).build())
        .filter(row -> has(key, subject));
  }

  @Override
  public List<RefusalBatch> refusals() {
    return List.of();
  }

  @Override
  public void forget(RefusalBatch shipped) {}

  @Override
  public void close() {}
}
