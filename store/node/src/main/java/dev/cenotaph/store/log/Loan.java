package dev.cenotaph.store.log;

import dev.cenotaph.engines.LogSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The offer of one file, which ends before anything else can take its name. Thread-safe. */
final class Loan implements LogSegment {
  private final Lender lender;
  private final String name;
  private boolean withdrawn;

  Loan(Lender lender, long sequence) {
    this.lender = lender;
    name = SegmentFile.name(sequence);
  }

  @Override
  public synchronized boolean linkAs(Name link) throws IOException {
    return !withdrawn && lender.link(name, link);
  }

  /** The frame, as one whose header is at this position in the file. */
  Frame holding(Frame frame, long position) {
    return frame.storedAt(new Frame.Stored(this, position + SegmentFile.FRAME_HEADER_BYTES));
  }

  /** The same, for frames that follow each other from this position. */
  List<Frame> holding(List<Frame> frames, long position) {
    List<Frame> stored = new ArrayList<>(frames.size());
    long at = position;
    for (Frame frame : frames) {
      stored.add(holding(frame, at));
      at += SegmentFile.padded(frame.records().size());
    }
    return stored;
  }

  /** No link is made after this, so a file that is not shared then stays so. */
  synchronized void withdraw() {
    withdrawn = true;
  }

  synchronized boolean isWithdrawn() {
    return withdrawn;
  }
}
