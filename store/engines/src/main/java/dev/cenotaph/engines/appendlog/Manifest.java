package dev.cenotaph.engines.appendlog;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.core.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The one file that a flush replaces: which segments there are, where each ends, and which of their
 * records are removed. All but the last are sealed. A CRC-32C of the rest ends the file.
 */
final class Manifest {
  static final String NAME = "manifest";

  private Manifest() {}

  static void write(Path folder, List<Segment.State> segments) throws IOException {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    out.write(FileHeader.MANIFEST.write(ByteBuffer.allocate(FileHeader.BYTES)).array());
    for (Segment.State segment : segments) {
      byte[] removed = segment.removed().toByteArray();
      out.writeLong(segment.name().firstOffset());
      out.writeLong(segment.name().revision());
      out.writeLong(segment.end());
      out.writeInt(removed.length);
      out.write(removed);
    }
    out.writeInt(0);
    ByteBuffer bytes = ByteBuffer.wrap(out.toByteArray());
    Checksum.put(bytes, 0, bytes.limit(), bytes.limit() - Integer.BYTES);
    // The segments' names must be on disk before a manifest that needs them.
    DurableFiles.sync(folder);
    DurableFiles.replace(folder.resolve(NAME), bytes.array());
  }

  static List<Segment.State> read(Path folder) throws IOException {
    Path file = folder.resolve(NAME);
    ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(file));
    FileHeader.MANIFEST.check(in, file);
    int end = in.limit() - Integer.BYTES;
    if (!Checksum.holds(in, 0, in.limit(), end)) {
      throw FileHeader.damaged(file);
    }
    List<Segment.State> segments = new ArrayList<>();
    while (in.position() < end) {
      var name = new Segment.Name(in.getLong(), in.getLong());
      long segmentEnd = in.getLong();
      byte[] removed = new byte[in.getInt()];
      in.get(removed);
      segments.add(new Segment.State(name, segmentEnd, BitSet.valueOf(removed)));
    }
    return segments;
  }
}
