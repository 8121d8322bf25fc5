package dev.cenotaph.hub;

import dev.cenotaph.hub.connector.ObjectStore.Content;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An object's bytes. A server drops a connection that a slow reader holds up, so the rest is asked
 * for again.
 */
final class ResumedBody implements Closeable {
  private static final Pattern RANGE = Pattern.compile("bytes (\\d+)-(\\d+)/.*");

  private final Function<String, Optional<Content>> openRange;
  private final String last;
  private Content content;
  private long next;

  ResumedBody(Content first, Function<String, Optional<Content>> openRange) {
    this.openRange = openRange;
    content = first;
    Matcher range = RANGE.matcher(first.headers().getOrDefault("Content-Range", ""));
    next = range.matches() ? Long.parseLong(range.group(1)) : 0;
    last = range.matches() ? range.group(2) : "";
  }

  int read(byte[] into) throws IOException {
    int size;
    try {
      size = content.body().read(into);
    } catch (IOException dropped) {
      boolean severalRanges =
          content.status() == 206 && !content.headers().containsKey("Content-Range");
      if (severalRanges) {
        throw dropped;
      }
      close();
      content = openRange.apply("bytes=" + next + "-" + last).orElseThrow(() -> dropped);
      if (content.status() != 206) {
        throw dropped;
      }
      size = content.body().read(into);
    }
    next += Math.max(0, size);
    return size;
  }

  @Override
  public void close() throws IOException {
    content.body().close();
  }
}
