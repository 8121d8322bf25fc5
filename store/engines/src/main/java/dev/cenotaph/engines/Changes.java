package dev.cenotaph.engines;

import dev.cenotaph.core.Io;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes that are still the bytes of a log's frames. Using them as a list makes an object of each,
 * once. {@link #visit} makes none for an ordinary put. For one thread at a time.
 */
public abstract class Changes extends AbstractList<Change> {
  private @Nullable List<Change> decoded;

  /** Takes each change by one of its methods, in order. */
  public interface Visitor {
    void put(PackedPut put) throws IOException;

    /** The change may be a put too, such as one with a side file. */
    void other(Change change) throws IOException;

    /** A put with an idempotency key, in both forms. Only the change has that key. */
    default void keyed(PackedPut put, Change change) throws IOException {
      other(change);
    }
  }

  protected abstract void showTo(Visitor visitor) throws IOException;

  public static void visit(List<Change> changes, Visitor visitor) throws IOException {
    if (changes instanceof Changes encoded) {
      encoded.showTo(visitor);
    } else {
      for (Change change : changes) {
        visitor.other(change);
      }
    }
  }

  /** One list after another. */
  public static List<Change> joined(List<List<Change>> parts) {
    return new Changes() {
      @Override
      protected void showTo(Visitor visitor) throws IOException {
        for (List<Change> part : parts) {
          visit(part, visitor);
        }
      }
    };
  }

  static List<Change> withoutBlanks(List<Change> changes) {
    return new Changes() {
      @Override
      protected void showTo(Visitor visitor) throws IOException {
        visit(changes, new SkippingBlanks(visitor));
      }
    };
  }

  @Override
  public int size() {
    return decoded().size();
  }

  @Override
  public final Change get(int index) {
    return decoded().get(index);
  }

  @Override
  public final Iterator<Change> iterator() {
    return decoded().iterator();
  }

  private List<Change> decoded() {
    if (decoded == null) {
      var all = new Collecting(new ArrayList<>());
      Io.run(() -> showTo(all));
      decoded = all.changes();
    }
    return decoded;
  }

  private record Collecting(List<Change> changes) implements Visitor {
    @Override
    public void put(PackedPut put) {
      changes.add(put.toChange());
    }

    @Override
    public void other(Change change) {
      changes.add(change);
    }
  }

  private record SkippingBlanks(Visitor next) implements Visitor {
    @Override
    public void put(PackedPut put) throws IOException {
      next.put(put);
    }

    @Override
    public void keyed(PackedPut put, Change change) throws IOException {
      next.keyed(put, change);
    }

    @Override
    public void other(Change change) throws IOException {
      if (!(change instanceof Change.Blank)) {
        next.other(change);
      }
    }
  }
}
