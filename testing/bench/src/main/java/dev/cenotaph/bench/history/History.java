package dev.cenotaph.bench.history;

import com.google.protobuf.CodedInputStream;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A recorded history: a folder with a manifest and many parts. All of a subject's events are in one
 * part, in no order, so each part can be checked alone.
 */
public record History(Path folder) {
  private static final String PART_SUFFIX = ".events";

  public Manifest manifest() {
    return Json.read(manifestFile(), Manifest.class);
  }

  public List<Path> parts() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(PART_SUFFIX)).sorted().toList();
    }
  }

  public static List<Event> read(Path part) throws IOException {
    try (InputStream file = Files.newInputStream(part)) {
      CodedInputStream in = CodedInputStream.newInstance(file, 1 << 16);
      List<Event> events = new ArrayList<>();
      while (!in.isAtEnd()) {
        events.add(EventCodec.read(in));
        in.resetSizeCounter();
      }
      return events;
    }
  }

  Path manifestFile() {
    return folder.resolve("manifest.json");
  }

  Path part(int number) {
    return folder.resolve(number + PART_SUFFIX);
  }
}
