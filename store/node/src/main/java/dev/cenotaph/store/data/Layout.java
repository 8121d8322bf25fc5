package dev.cenotaph.store.data;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.store.log.LogFolder;
import dev.cenotaph.store.log.ValueFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where one copy keeps things. Only {@code data} is replaced by a restore. The copy of shard K on
 * node K uses the node's folders themselves, and each other copy a subfolder of each. The audit
 * spool is the node's, and so are the {@link NodeFences}.
 */
public record Layout(Path data, Path log, Path backups, Path auditSpool) {
  static final String SUBFOLDER = "shard-";
  private static final Pattern OF_SHARD = Pattern.compile(SUBFOLDER + "([0-9]{1,4})");

  public static Layout of(NodeConfig config, int shard) {
    Layout node = of(config);
    String name = SUBFOLDER + shard;
    return shard == config.self().shard()
        ? node
        : new Layout(
            node.data.resolve(name),
            node.log.resolve(name),
            node.backups.resolve(name),
            node.auditSpool);
  }

  /**
   * The shards that the configuration gives a node, and those that it has been given since, as far
   * as its folders show. Those that have moved away are left out.
   */
  public static List<Integer> shardsOf(NodeConfig config) {
    StoreSpec store = Peers.storeOf(config);
    List<Integer> configured = store.shardsOn(config.self().shard());
    int highest = Math.max(highestShardOnDisk(config), highestShardIn(config, of(config).backups));
    return IntStream.rangeClosed(0, Math.max(store.shards() - 1, highest))
        .filter(
            shard ->
                configured.contains(shard)
                    || of(config, shard).hasBackup()
                    // The node's own folders exist whether or not they have ever held a copy.
                    || ((shard < store.shards() && shard != config.self().shard())
                        ? of(config, shard).exists()
                        : FolderOwner.isClaimed(of(config, shard))))
        .filter(
            shard ->
                shard < store.shards() || hasChild(config, shard) || of(config, shard).hasBackup())
        .filter(shard -> !new LeftShard(config, shard).isMarked())
        .boxed()
        .toList();
  }

  /**
   * Whether the node has a copy of a shard that a split made. Half-filled folders are none. Nor is
   * a log that lost its data before its first backup, since the parent may still have those rows.
   */
  public static boolean hasChild(NodeConfig config, int shard) {
    Layout child = of(config, shard);
    return child.wasOpened() && !child.hasOnlyItsLog();
  }

  /** Whether a copy has ever run in these folders. */
  public boolean wasOpened() {
    return FolderOwner.isClaimed(this);
  }

  private boolean hasOnlyItsLog() {
    return Files.exists(writes()) && !Files.exists(new DataFolder(data).current()) && !hasBackup();
  }

  /** No folder or mark on the node is for a higher shard. */
  public static int highestShardOnDisk(NodeConfig config) {
    Layout node = of(config);
    return highestShardIn(config, node.data, node.log);
  }

  private static int highestShardIn(NodeConfig config, Path... folders) {
    return Stream.of(folders)
        .filter(Files::isDirectory)
        .flatMap(folder -> new FolderDisk(folder).list().stream())
        .map(OF_SHARD::matcher)
        .filter(Matcher::lookingAt)
        .mapToInt(name -> Integer.parseInt(name.group(1)))
        .reduce(config.self().shard(), Math::max);
  }

  private boolean hasBackup() {
    return Files.isDirectory(backups)
        && new FolderDisk(backups).list().stream().anyMatch(Backups::isBackup);
  }

  private boolean exists() {
    return Stream.of(data, log, backups).anyMatch(Files::exists);
  }

  /** The node's own folders. */
  public static Layout of(NodeConfig config) {
    NodeConfig.Folders folders = config.folders();
    if (folders == null) {
      throw new IllegalArgumentException(config.name() + " is not a store node");
    }
    Path data = Path.of(config.self().dataDir());
    var layout =
        new Layout(
            data,
            Path.of(folders.log()),
            Path.of(folders.backups()),
            Path.of(folders.auditSpool()));
    for (Path other : new Path[] {layout.log, layout.backups, layout.auditSpool}) {
      checkArgument(!other.startsWith(data), "%s must lie outside the data folder %s", other, data);
    }
    return layout;
  }

  /** The folders that hold the copy's rows, with the names that it writes in each. */
  List<Map.Entry<Path, OwnNames>> folders() {
    return List.of(
        Map.entry(data, OwnNames.DATA),
        Map.entry(backups, OwnNames.BACKUPS),
        Map.entry(log, OwnNames.LOG));
  }

  /** A primary's write log. */
  public Path writes() {
    return log.resolve("writes");
  }

  /** The same folder, as the log sees it. */
  public LogFolder writeLog() {
    return logIn(writes());
  }

  /** The same, for a log whose records go to the engine. */
  LogFolder writeLog(StoreSpec store, Io.Call<Boolean> lends) {
    return logIn(writes(), store.copies() > 1, lends);
  }

  public static LogFolder logIn(Path folder) {
    return logIn(folder, false, () -> false);
  }

  private static LogFolder logIn(Path folder, boolean heldElsewhere, Io.Call<Boolean> lends) {
    return new LogFolder(
        new FolderDisk(folder.resolveSibling("")),
        folder.getFileName().toString(),
        new ValueFolder(folder.resolve(LogFolder.VALUES), heldElsewhere),
        new FolderLender(folder, lends));
  }

  /** The large values that a replica has received since its last checkpoint. */
  public ValueFiles receivedValues() {
    Path received = log.resolve("received");
    return new ValueFiles(new FolderDisk(received), new ValueFolder(received, true));
  }

  /** Uploads on their way into the log, which must be on the same file system. */
  public Path staging() {
    return log.resolve("staging");
  }
}
