package dev.cenotaph.engines.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.junit.jupiter.api.Test;

class WordsTest {
  private static final List<String> PIECES =
      List.of("a", "Z", "7", "Word", " ", ".", ",", "'", "ü", "日", "x".repeat(127));

  /** Queries go through the analyzer, so any difference would make a word unfindable. */
  @Test
  void agreesWithTheAnalyzerOnRandomText() throws IOException {
    Random random = new Random(1);
    try (Analyzer analyzer = new StandardAnalyzer()) {
      Words words = new Words(analyzer);
      for (int i = 0; i < 100_000; i++) {
        StringBuilder text = new StringBuilder();
        for (int pieces = random.nextInt(8); pieces > 0; pieces--) {
          text.append(
              random.nextInt(3) == 0
                  ? Character.toString(random.nextInt(128))
                  : PIECES.get(random.nextInt(PIECES.size())));
        }
        List<String> found = new ArrayList<>();
        words.split(ByteString.copyFromUtf8(text.toString()), w -> found.add(w.utf8ToString()));

        assertThat(found).as("%s", text).isEqualTo(analyzed(analyzer, text.toString()));
      }
    }
  }

  private static List<String> analyzed(Analyzer analyzer, String text) throws IOException {
    List<String> words = new ArrayList<>();
    try (TokenStream tokens = analyzer.tokenStream(Documents.TEXT, text)) {
      CharTermAttribute term = tokens.getAttribute(CharTermAttribute.class);
      tokens.reset();
      while (tokens.incrementToken()) {
        words.add(term.toString());
      }
      tokens.end();
    }
    return words;
  }
}
