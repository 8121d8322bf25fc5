package dev.cenotaph.participant;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.participant.calls.Worker;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Something that a copy has heard from the authority, and saves for a recovery of it. The file is
 * beside the spool, where a restore leaves it alone. Nothing waits for the save, and the copy
 * itself never acts on what it loads. Gate loop only.
 */
final class Remembered<M extends Message> {
  private static final Logger LOG = LoggerFactory.getLogger(Remembered.class);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(5);

  /** {@code subject} ends the file's name and the name of its format. */
  record Kind<M extends Message>(String subject, int version, Parser<M> parser) {
    /** Gives the empty message if nothing was saved. */
    M load(Disk spool, Identity copy) {
      try (Disk.File file = spool.openExisting(name(copy))) {
        byte[] saved = file == null ? null : RecordFile.readOne(file, format(), version);
        return Io.call(() -> parser.parseFrom(saved == null ? new byte[0] : saved));
      }
    }

    private String name(Identity copy) {
      return "shard-" + copy.shard() + "-" + subject;
    }

    private String format() {
      return "shard " + subject;
    }
  }

  private final Kind<M> kind;
  private final Loop loop;
  private final Identity identity;
  private final Disk spool;
  private final Function<String, Loop> loops;
  private @Nullable Worker saver;
  private boolean saving;
  private volatile M value;

  /** Reads the disk. */
  Remembered(Kind<M> kind, Loop loop, Identity identity, Disk spool, Function<String, Loop> loops) {
    this.kind = kind;
    this.loop = loop;
    this.identity = identity;
    this.spool = spool;
    this.loops = loops;
    value = kind.load(spool, identity);
  }

  /** Any thread may call. */
  M get() {
    return value;
  }

  void set(M next, boolean worthSaving) {
    loop.checkOnLoop();
    value = next;
    if (worthSaving && !saving) {
      save();
    }
  }

  private void save() {
    if (saver == null) {
      saver = new Worker(loops.apply("shard-memory"), loop);
    }
    saving = true;
    saver.call(
        () -> {
          // The saver may be shared, and the value may have changed while this waited for it.
          M saved = value;
          spool.replace(
              kind.name(identity),
              RecordFile.ofOne(kind.format(), kind.version, saved.toByteArray()));
          return saved;
        },
        saved -> {
          saving = false;
          if (!saved.equals(value)) {
            save();
          }
        },
        error -> {
          LOG.warn("Cannot save the shard's {}: {}", kind.subject, error.toString());
          loop.schedule(AFTER_FAILURE, this::save);
        });
  }
}
