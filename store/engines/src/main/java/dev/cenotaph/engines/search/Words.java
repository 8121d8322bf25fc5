package dev.cenotaph.engines.search;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.function.Consumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Splits values into the words that a {@link StandardAnalyzer} gives. Where the Unicode rules come
 * down to runs of ASCII letters and digits, it finds them in the bytes. For one thread.
 */
final class Words {
  /** Punctuation that can join the letters or digits on its two sides into one word. */
  private static final String JOINERS = ".,:;'";

  private final Analyzer analyzer;
  private final BytesRef word = new BytesRef();
  private byte[] text = {};

  /** Where each word starts and ends. */
  private int[] bounds = {};

  Words(Analyzer analyzer) {
    this.analyzer = analyzer;
  }

  /** The sink must not keep a word. */
  void split(ByteString value, Consumer<BytesRef> sink) throws IOException {
    int found = findPlainWords(value);
    if (found < 0) {
      analyze(value, sink);
      return;
    }
    word.bytes = text;
    for (int i = 0; i < found; i += 2) {
      word.offset = bounds[i];
      word.length = bounds[i + 1] - bounds[i];
      sink.accept(word);
    }
  }

  /** Returns how many bounds it found, or -1 if the value needs the full rules. */
  private int findPlainWords(ByteString value) {
    int size = value.size();
    text = ArrayUtil.growNoCopy(text, size + Long.BYTES);
    value.copyTo(text, 0);
    text[size] = ' ';
    int found = 0;
    for (int at = 0; at < size; at++) {
      int start = at;
      while (isLetterOrDigit(text[at])) {
        text[at++] |= 0x20; // Lower case; digits have this bit already.
      }
      byte end = text[at];
      if (end < 0 || end == '_' || at - start > StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH) {
        return -1;
      }
      if (at > start) {
        if (end != ' ' && JOINERS.indexOf(end) >= 0 && isLetterOrDigit(text[at + 1])) {
          return -1;
        }
        bounds = ArrayUtil.grow(bounds, found + 2);
        bounds[found++] = start;
        bounds[found++] = at;
      }
    }
    return found;
  }

  private void analyze(ByteString value, Consumer<BytesRef> sink) throws IOException {
    try (TokenStream tokens = analyzer.tokenStream(Documents.TEXT, value.toStringUtf8())) {
      TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
      tokens.reset();
      while (tokens.incrementToken()) {
        sink.accept(term.getBytesRef());
      }
      tokens.end();
    }
  }

  private static boolean isLetterOrDigit(byte b) {
    return (char) ((b | 0x20) - 'a') < 26 || (char) (b - '0') < 10;
  }
}
