package dev.cenotaph.store.replica;

import dev.cenotaph.core.Loop;
import dev.cenotaph.store.data.ReceivedLog;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.replication.OpenData;
import java.io.IOException;
import java.util.List;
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
    loop.execute(this::step);
  }

  private void step() {
    List<Frame> frames = reader.read();
    if (!frames.isEmpty() && replay(frames)) {
      // A step is a task of its own, because a future would swallow a disk's failure.
      data.replayer().room().thenRun(() -> loop.execute(this::step));
    } else {
      reader.close();
      data.replayer().applied().thenRun(() -> loop.execute(this::finish));
    }
  }

  private boolean replay(List<Frame> frames) {
    try {
      data.replayer().replay(frames, files);
      return true;
    } catch (IOException e) {
      LoggerFactory.getLogger(Redo.class)
          .error("The rest of what the replica had received is lost: {}", e.getMessage());
      return false;
    }
  }

  private void finish() {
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
