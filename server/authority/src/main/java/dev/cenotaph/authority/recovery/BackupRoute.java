package dev.cenotaph.authority.recovery;

import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.Action;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.audit.AuditMachine;
import dev.cenotaph.authority.replication.Group;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.replication.Replication;
import dev.cenotaph.authority.replication.StoppedGroup;
import dev.cenotaph.authority.state.FenceMachine;
import dev.cenotaph.authority.storage.Folders;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.PrivateFiles;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.Role;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Backs a serving node up, into {@code backups} beside its data folder. */
public final class BackupRoute implements Consumer<Routes> {
  record Backup(String path, long bytes, long takenAtMs) {}

  private final NodeConfig config;
  private final Replication replication;
  private final AuditLog audit;

  public BackupRoute(NodeConfig config, Replication replication, AuditLog audit) {
    this.audit = audit;
    this.config = config;
    this.replication = replication;
  }

  @Override
  public void accept(Routes routes) {
    routes.post(
        "/v1/backup",
        context -> Bodies.write(context, take(Routes.caller(context).name())),
        Role.OPERATOR);
  }

  private Backup take(String by) throws IOException {
    catchUp(replication.audit());
    Calls.await(audit.record(Action.of("backup_requested", by).with("node", config.name())));
    Path backups = Path.of(config.self().dataDir()).resolveSibling("backups");
    DurableFiles.createFolder(backups);
    return write(takenAtMs -> backups.resolve(config.name() + "-" + takenAtMs + ".zip"));
  }

  /** Takes one of the archive's backups. */
  public void writeTo(Path file) throws IOException {
    Backup unused = write(takenAtMs -> file);
  }

  private synchronized Backup write(LongFunction<Path> naming) throws IOException {
    // The time is read first, so the backup holds all that was acknowledged by that time.
    BackupZip.Manifest manifest = BackupZip.Manifest.now(config);
    catchUp(replication.fence());
    catchUp(replication.audit());
    // Snapshots are hard links, so they are taken on the data's own file system.
    Path snapshots = Path.of(config.self().dataDir(), "backing-up");
    Path file = naming.apply(manifest.takenAtMs());
    Folders.empty(snapshots);
    Path draft = file.resolveSibling("draft");
    try {
      Path raft = snapshots.resolve("raft");
      replication.saveTo(raft);
      leaveOutPrivateKey(raft, snapshots);
      FenceMachine.maskSealKey(raft.resolve(Replication.FENCE));
      BackupZip.pack(raft, manifest, new BufferedOutputStream(PrivateFiles.newOutputStream(draft)));
      DurableFiles.sync(draft);
      DurableFiles.rename(draft, file);
    } finally {
      Files.deleteIfExists(draft);
      Folders.empty(snapshots);
    }
    return new Backup(file.toString(), Files.size(file), manifest.takenAtMs());
  }

  private static void leaveOutPrivateKey(Path raft, Path scratch) throws IOException {
    Path whole = Files.createDirectory(scratch.resolve("whole"));
    Files.move(raft.resolve(Replication.AUDIT), whole.resolve(Replication.AUDIT));
    try (AuditMachine copy = new AuditMachine(scratch.resolve("table"))) {
      LogPosition position = new StoppedGroup(whole, Replication.AUDIT).replay(copy, () -> {});
      copy.forgetPrivateKey();
      new StoppedGroup(raft, Replication.AUDIT).seed(copy, position);
    }
  }

  private static void catchUp(Group group) {
    if (!group.caughtUp() || !group.catchUp().handle((done, failure) -> failure == null).join()) {
      throw new Problem(503, "This authority node cannot confirm that its state is up to date");
    }
  }
}
