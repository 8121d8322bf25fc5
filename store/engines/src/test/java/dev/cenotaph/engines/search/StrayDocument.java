package dev.cenotaph.engines.search;

import dev.cenotaph.engines.Change;
import java.nio.file.Path;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;

/** Adds a document that has no subject term, and no row. */
public final class StrayDocument {
  private StrayDocument() {}

  /** Only into the folder of an engine that is closed. */
  public static void plant(Path folder, Change.Put row) throws Exception {
    Document document = Documents.of(row);
    document.removeField(Documents.SUBJECT);
    try (Directory index = FSDirectory.open(folder.resolve("text"));
        IndexWriter writer = new IndexWriter(index, new IndexWriterConfig())) {
      writer.addDocument(document);
    }
  }
}
