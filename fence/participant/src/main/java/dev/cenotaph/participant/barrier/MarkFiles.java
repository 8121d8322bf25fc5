package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.v1.Mark;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The newest {@link Mark} that a node has been given, on its disk. Two files take turns, so that
 * one can be rewritten while the other holds the last mark. One thread uses it.
 */
final class MarkFiles {
  private static final String FORMAT = "witnessed mark";
  private static final int VERSION = 1;

  private final Disk disk;
  private final String prefix;
  private int turn;

  /** A node's copies share the disk. */
  MarkFiles(Disk disk, Identity copy) {
    this.disk = disk;
    prefix = copy.atHome() ? "mark-" : "mark-shard-" + copy.shard() + "-";
  }

  Mark load() throws IOException {
    Mark first = read(0);
    Mark second = read(1);
    turn = first.getNumber() > second.getNumber() ? 1 : 0;
    return turn == 1 ? first : second;
  }

  void save(Mark mark) {
    try (Disk.File file = open(turn)) {
      // Emptying the file first would free its block, and every sync on the disk may wait for that.
      byte[] contents = RecordFile.ofOne(FORMAT, VERSION, mark.toByteArray());
      file.write(ByteBuffer.wrap(contents), 0);
      file.truncate(contents.length);
      file.sync();
    }
    turn = 1 - turn;
  }

  /** A file that is torn or damaged holds no mark, and the other one has the mark before it. */
  private Mark read(int number) throws IOException {
    try (Disk.File file = open(number)) {
      // The last process's sync may have failed, or never begun.
      file.rewrite(0, file.size());
      file.sync();
      byte[] record = RecordFile.readOne(file, FORMAT, VERSION);
      return record == null ? Mark.getDefaultInstance() : Mark.parseFrom(record);
    }
  }

  private Disk.File open(int number) {
    return disk.open(prefix + number);
  }
}
