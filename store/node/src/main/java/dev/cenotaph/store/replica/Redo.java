package dev.cenotaph.store.replica;

import dev.cenotaph.core.Loop;
import dev.cenotaph.store.data.ReceivedLog;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.replication.OpenData;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Replays what an earlier process had received beyond its checkpoint. On the follower's loop. */
public final class Redo implements AutoCloseable {
  private final Loop loop;
  private final OpenData data;
  private final ReceivedLog log;
  private final ValueFiles files;
  private final Runnable then;
  private final ReceivedLog.Reader reader;

  public Redo(Loop loop, OpenData data, ReceivedLog log, ValueFiles files, Runnable then) {
    this.loop = loop;
    this.data = data;
    this.log = log;
    this.files = files;
    this.then = then;
    reader = log.readAfter(data.replayer().offset());
  }

  public void start() {
    loop.execute(() -> data.replayer().replayAll(reader::read, files, loop, this::finish));
  }

  private void finish(@Nullable LogDamagedException damage) {
    reader.close();
    if (damage != null) {
      LoggerFactory.getLogger(Redo.class)
          .error("The rest of what the replica had received is lost: {}", damage.getMessage());
    }
    if (data.replayer().offset() > data.checkpointOffset()) {
      data.checkpoint();
    }
    log.redone();
    then.run();
  }

  /** Once the loop has closed. */
  @Override
  public void close() {
    reader.close();
  }
}
