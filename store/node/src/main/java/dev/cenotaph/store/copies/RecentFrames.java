package dev.cenotaph.store.copies;

import dev.cenotaph.store.log.Frame;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The primary's last few frames. The newest may not be on its disk yet, so a follower that has read
 * all of that still needs these to reach the end. Guarded by the {@link Leader}'s lock.
 */
final class RecentFrames {
  private static final int MIN_FRAMES = 8;

  private final Deque<Frame> frames = new ArrayDeque<>();
  private long end;

  RecentFrames(long end) {
    this.end = end;
  }

  /** It keeps all that is not yet durable, which the gate's budget bounds. */
  void add(Frame frame, long durable) {
    while (frames.size() >= MIN_FRAMES && frames.element().last() <= durable) {
      frames.remove();
    }
    frames.add(frame);
    end = frame.last();
  }

  long end() {
    return end;
  }

  /** The frames after an offset, or none if it no longer has the first of them. */
  List<Frame> after(long offset) {
    return frames.stream().dropWhile(frame -> frame.after() != offset).toList();
  }
}
