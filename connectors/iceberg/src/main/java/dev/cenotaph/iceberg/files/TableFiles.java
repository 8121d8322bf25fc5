package dev.cenotaph.iceberg.files;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;

/** One table's files, as Iceberg's library sees them. It touches nothing outside their folder. */
public final class TableFiles implements FileIO {
  private static final long serialVersionUID = 1;

  private final transient Storage storage;
  private final String location;
  private final String folder;

  public TableFiles(Storage storage, String location) {
    this.storage = storage;
    this.location = CharMatcher.is('/').trimTrailingFrom(location);
    folder =
        storage
            .canonical(location)
            .orElseThrow(
                () ->
                    new Uncovered(
                        "its location is not in the storage that the settings give as \"s3\" or \"folder\""));
  }

  public static String nameOf(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /** Whether a failure came of a file that is not there. */
  public static boolean isMissing(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(NoSuchFileException.class::isInstance);
  }

  /** The table's folder as its catalog spells it, which its engines can therefore read. */
  public String location() {
    return location;
  }

  public boolean overlaps(TableFiles other) {
    return (folder + "/").startsWith(other.folder + "/")
        || (other.folder + "/").startsWith(folder + "/");
  }

  /** A file's one name. A file elsewhere may belong to other tables too, so it is refused. */
  public String path(String file) {
    return storage
        .canonical(file)
        .filter(this::owns)
        .orElseThrow(
            () ->
                Uncovered.file(
                    file,
                    "lies outside the table's folder. Rewrite such files into it, and expire the snapshots that have them"));
  }

  public boolean owns(String path) {
    return path.startsWith(folder + "/");
  }

  /** As {@link #path}, for a file that may lie anywhere and is only compared with others. */
  public String spelling(String file) {
    return storage.canonical(file).orElse(file);
  }

  public List<String> listAll() throws IOException {
    return storage.list(folder);
  }

  public List<String> list(String subfolder) throws IOException {
    return storage.list(path(subfolder));
  }

  public void delete(Collection<String> files) throws IOException {
    storage.delete(files.stream().map(this::path).toList());
  }

  /**
   * The library deletes what it wrote for a commit that failed. But a commit that was sent twice
   * can fail although it has landed, so nothing is deleted until the table has been read again.
   */
  @Override
  public void deleteFile(String file) {}

  @Override
  public Map<String, String> properties() {
    return Map.of();
  }

  @Override
  public InputFile newInputFile(String file) {
    String path = path(file);
    return new Input(file, path, () -> Io.call(() -> storage.length(path)));
  }

  @Override
  public InputFile newInputFile(String file, long length) {
    return new Input(file, path(file), () -> length);
  }

  private final class Input implements InputFile {
    private final String file;
    private final String path;
    private final LongSupplier length;

    Input(String file, String path, LongSupplier length) {
      this.file = file;
      this.path = path;
      this.length = Suppliers.memoize(length::getAsLong)::get;
    }

    @Override
    public long getLength() {
      return length.getAsLong();
    }

    @Override
    public SeekableInputStream newStream() {
      return new FileReader(storage, path, getLength());
    }

    @Override
    public String location() {
      return file;
    }

    @Override
    public boolean exists() {
      try {
        return storage.length(path) >= 0;
      } catch (NoSuchFileException missing) {
        return false;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Every name that it is given is new, so nothing is ever overwritten. */
  @Override
  public OutputFile newOutputFile(String file) {
    String path = path(file);
    return new OutputFile() {
      @Override
      public PositionOutputStream create() {
        return new FileWriter(Io.call(() -> storage.create(path)));
      }

      @Override
      public PositionOutputStream createOrOverwrite() {
        return create();
      }

      @Override
      public String location() {
        return file;
      }

      @Override
      public InputFile toInputFile() {
        return newInputFile(file);
      }
    };
  }
}
