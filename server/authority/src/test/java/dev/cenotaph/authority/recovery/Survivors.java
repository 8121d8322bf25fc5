package dev.cenotaph.authority.recovery;

import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.replication.StoppedGroup;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.authority.witness.Witnesses;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.v1.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Runs recoveries over made-up sources, with no network. */
final class Survivors implements AutoCloseable {
  record Result(Image state, Image audit, List<String> notes, long era) {}

  final List<Image> images = new ArrayList<>();
  final List<Chain> stores = new ArrayList<>();
  final List<Mirrored> mirrors = new ArrayList<>();
  final List<Mark> marks = new ArrayList<>();
  final Set<String> configured = new HashSet<>();
  private final List<Image> opened = new ArrayList<>();
  private final Path dir;
  int hubs;
  Set<String> archivists = Set.of();
  private long era;
  private int members = 1;
  private Ruling ruling = Ruling.NONE;

  Survivors(Path dir) {
    this.dir = dir;
  }

  Survivors disk(String name, Timeline history) throws IOException {
    Image image = open(name);
    history.loadInto(image);
    images.add(image);
    return this;
  }

  /** Unless this is called, any disk is a majority. */
  Survivors ofMembers(int count) {
    members = count;
    return this;
  }

  Survivors ruling(boolean eraseOthers, String... spared) {
    ruling = new Ruling(Set.of(spared), eraseOthers);
    return this;
  }

  Survivors backup(Timeline history) throws IOException {
    return disk(Images.BACKUP, history);
  }

  /** The disk that a recovery leaves. */
  Survivors disk(String name, Result earlier) throws IOException {
    Path raft = Files.createTempDirectory(dir, "raft");
    LogPosition position = new LogPosition(earlier.era, earlier.era);
    earlier.state.seedFences(new StoppedGroup(raft, "fence"), position);
    earlier.audit.seedAudit(new StoppedGroup(raft, "audit"), position);
    Image image = open(name);
    image.load(raft);
    images.add(image);
    return this;
  }

  Survivors store(String name, Timeline history) {
    stores.add(history.store(name));
    configured.add(name);
    marks.add(Witnesses.markOf(history.view()));
    return this;
  }

  /** Uses up the disks and the backup, and leaves the stores. */
  Result recover(String... overruled) {
    List<Image> sources = List.copyOf(images);
    images.clear();
    Sources sorted =
        new Sources(
            new Histories(sources, stores, marks, members),
            mirrors,
            Set.of(overruled),
            this::empty);
    Rebuild rebuild = new Rebuild(sorted, this::empty);
    era += 1L << 40;
    var hosting = new SurvivingHosting(hubs, sorted.standing(), stores);
    rebuild.notes().addAll(hosting.registerForgotten(sorted.base(), "olga"));
    boolean behind = sorted.histories().mayBeBehind(sorted.base());
    rebuild.merge(
        Recover.newBuilder().setRevision(era),
        ruling,
        Set.of(),
        new ConfiguredWitnesses(configured, archivists),
        "olga");
    rebuild.notes().addAll(hosting.settle(sorted.base(), behind, "olga"));
    return new Result(sorted.base(), rebuild.mergeAuditTrails(), rebuild.notes(), era);
  }

  private Image empty() {
    Image image = Io.call(() -> open("nothing"));
    Io.run(() -> image.load(dir.resolve("no-disk")));
    return image;
  }

  private Image open(String name) throws IOException {
    Image image =
        new Image(
            name,
            Files.createTempDirectory(dir, name),
            Timeline.CLUSTER,
            System::currentTimeMillis,
            command -> {});
    opened.add(image);
    return image;
  }

  @Override
  public void close() {
    opened.forEach(Image::close);
  }
}
