package dev.cenotaph.engines;

import static java.nio.file.StandardOpenOption.APPEND;

import com.google.common.reflect.Reflection;
import dev.cenotaph.core.DurableFiles;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Stands for a write log that lends its segments, which are tiny. Every fifth is refused. */
public final class LendingLog {
  private static final int SEGMENT_BYTES = 2000;

  private final Path folder;
  private Segment segment;
  private int segments;

  private record Segment(Path file, boolean lends) implements LogSegment {
    @Override
    public boolean linkAs(Name link) throws IOException {
      if (lends) {
        DurableFiles.createFolder(link.file().getParent());
        Files.createLink(link.file(), file);
      }
      return lends;
    }
  }

  private LendingLog(Path folder) {
    this.folder = folder;
  }

  /** The engine, with each put coming from a log in this other folder. */
  public static RowEngine feeding(RowEngine engine, Path folder) {
    var log = new LendingLog(folder);
    return Reflection.newProxy(
        RowEngine.class,
        (proxy, method, arguments) -> {
          switch (method.getName()) {
            case "apply" -> arguments[0] = log.logged((List<?>) arguments[0]);
            case "purge" -> log.leaveSegment();
            default -> {}
          }
          try {
            return method.invoke(engine, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  private synchronized void leaveSegment() {
    segment = null;
  }

  private List<Change> logged(List<?> changes) {
    return new Changes() {
      @Override
      protected void showTo(Visitor visitor) throws IOException {
        for (Object change : changes) {
          if (change instanceof Change.Put put && put.value() instanceof Value.InMemory) {
            visitor.put(write(PackedPut.of(put)));
          } else {
            visitor.other((Change) change);
          }
        }
      }
    };
  }

  private synchronized PackedPut write(PackedPut put) throws IOException {
    if (segment == null || Files.size(segment.file()) > SEGMENT_BYTES) {
      segment = new Segment(Files.createTempFile(folder, "", ".log"), ++segments % 5 != 0);
    }
    if (put.valueLength > 0) {
      put.segment = segment;
      put.bytesInSegmentAt = Files.size(segment.file());
      Files.write(segment.file(), put.bytes, APPEND);
    }
    return put;
  }
}
