package dev.cenotaph.participant;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.KnownStates;
import dev.cenotaph.protocol.v1.ShardState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a copy can tell a recovery of the authority about its shard: the newest state, and for each
 * copy the newest that gave its ids.
 *
 * <p>A shard with several copies saves them in the background. A node that restarts while the
 * authority is lost hears no state, and the recovered shard would then have to stop. Nothing waits
 * for the save, and the copy itself never acts on what it loads. Gate loop only.
 */
final class ShardMemory {
  private static final Logger LOG = LoggerFactory.getLogger(ShardMemory.class);
  private static final String FORMAT = "shard states";
  private static final int VERSION = 1;
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(5);

  private final Loop loop;
  private final Environment env;
  private final String name;
  private @Nullable Worker saver;
  private boolean saving;
  private volatile KnownStates known;

  /** Reads the disk. The file is beside the spool, where a restore leaves it alone. */
  ShardMemory(Loop loop, Identity identity, Environment env) {
    this.loop = loop;
    this.env = env;
    name = "shard-" + identity.shard() + "-states";
    try (Disk.File file = env.spoolDisk().openExisting(name)) {
      byte[] saved = file == null ? null : RecordFile.readOne(file, FORMAT, VERSION);
      known =
          saved == null
              ? KnownStates.getDefaultInstance()
              : Io.call(() -> KnownStates.parseFrom(saved));
    }
  }

  /** Newest first. Any thread may call. */
  KnownStates known() {
    return known;
  }

  void heard(ShardState state) {
    loop.checkOnLoop();
    List<ShardState> older = known.getStatesList();
    if (!older.isEmpty() && older.get(0).getVersion() >= state.getVersion()) {
      return;
    }
    KnownStates.Builder kept = KnownStates.newBuilder().addStates(state);
    Set<String> listed = new HashSet<>(listedIn(state));
    for (ShardState earlier : older) {
      if (listed.addAll(listedIn(earlier))) {
        kept.addStates(earlier);
      }
    }
    known = kept.build();
    if (state.getCopiesCount() > 1 && !saving) {
      save();
    }
  }

  private void save() {
    if (saver == null) {
      saver = new Worker(env.loops().apply("shard-memory"), loop);
    }
    saving = true;
    KnownStates states = known;
    saver.run(
        () ->
            env.spoolDisk().replace(name, RecordFile.ofOne(FORMAT, VERSION, states.toByteArray())),
        () -> {
          saving = false;
          if (!states.equals(known)) {
            save();
          }
        },
        error -> {
          LOG.warn("Cannot save the shard's state: {}", error.toString());
          loop.schedule(AFTER_FAILURE, this::save);
        });
  }

  private static List<String> listedIn(ShardState state) {
    return state.getInSyncList().stream()
        .filter(member -> member.getLogId() != 0)
        .map(CopyProcess::getNode)
        .toList();
  }
}
