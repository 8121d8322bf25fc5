package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.protocol.v1.Mark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The newest {@link Mark} that a node has been given, on its disk. Two files take turns, so that
 * one can be rewritten while the other holds the last mark. One thread uses it.
 *
 * <p>Release 0.5.0 kept such a pair for each copy, and the plain names were those of the copy at
 * home. The newest mark in any of them is the node's.
 */
final class MarkFiles {
  private static final String FORMAT = "witnessed mark";
  private static final int VERSION = 1;
  private static final String OF_NODE = "mark-";
  private static final String OF_COPY = "mark-shard-";

  private final Disk disk;
  private int turn;
  private boolean copiesMayHaveFiles = true;

  MarkFiles(Disk disk) {
    this.disk = disk;
  }

  /** Gives a mark that is durable in the node's own files. */
  Mark load() throws IOException {
    Mark first = readSynced(OF_NODE + 0);
    Mark second = readSynced(OF_NODE + 1);
    turn = first.getNumber() > second.getNumber() ? 1 : 0;
    Mark own = turn == 1 ? first : second;
    Mark newest = own;
    for (String name : filesOfCopies()) {
      try (Disk.File file = disk.open(name)) {
        Mark mark = read(file);
        newest = mark.getNumber() > newest.getNumber() ? mark : newest;
      }
    }
    if (!newest.equals(own)) {
      saveOwn(newest);
    }
    return newest;
  }

  void save(Mark mark) {
    saveOwn(mark);
    if (copiesMayHaveFiles) {
      filesOfCopies().forEach(disk::deleteUnsynced);
      copiesMayHaveFiles = false;
    }
  }

  private void saveOwn(Mark mark) {
    write(OF_NODE + turn, mark);
    turn = 1 - turn;
  }

  private List<String> filesOfCopies() {
    return disk.list().stream().filter(name -> name.startsWith(OF_COPY)).toList();
  }

  private void write(String name, Mark mark) {
    try (Disk.File file = disk.open(name)) {
      // Emptying the file first would free its block, and every sync on the disk may wait for that.
      byte[] contents = RecordFile.ofOne(FORMAT, VERSION, mark.toByteArray());
      file.write(ByteBuffer.wrap(contents), 0);
      file.truncate(contents.length);
      file.sync();
    }
  }

  private Mark readSynced(String name) throws IOException {
    try (Disk.File file = disk.open(name)) {
      // The last process's sync may have failed, or never begun.
      file.rewrite(0, file.size());
      file.sync();
      return read(file);
    }
  }

  /** A file that is torn or damaged holds no mark, and the other one has the mark before it. */
  private static Mark read(Disk.File file) throws IOException {
    byte[] record = RecordFile.readOne(file, FORMAT, VERSION);
    return record == null ? Mark.getDefaultInstance() : Mark.parseFrom(record);
  }
}
