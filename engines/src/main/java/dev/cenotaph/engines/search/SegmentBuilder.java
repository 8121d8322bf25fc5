package dev.cenotaph.engines.search;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import java.io.IOException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;

/** Turns buffers into Lucene segments, in memory, where nothing can read them yet. */
final class SegmentBuilder {
  /** A segment of one document, from which the others take their schema. It holds only heap. */
  private final LeafReader model;

  SegmentBuilder() throws IOException {
    Directory memory = new ByteBuffersDirectory();
    try (IndexWriter writer = writer(memory)) {
      writer.addDocument(Documents.of(new Change.Put(0, "", 0, "", Value.EMPTY)));
    }
    model = DirectoryReader.open(memory).leaves().get(0).reader();
  }

  BufferReader reader(BufferReader.Contents contents) {
    return new BufferReader(model, contents);
  }

  Directory build(BufferReader.Contents contents) throws IOException {
    Directory memory = new ByteBuffersDirectory();
    try (IndexWriter writer = writer(memory)) {
      writer.addIndexes(SlowCodecReaderWrapper.wrap(reader(contents)));
    }
    return memory;
  }

  private static IndexWriter writer(Directory memory) throws IOException {
    return new IndexWriter(
        memory,
        new IndexWriterConfig()
            .setMergeScheduler(new SerialMergeScheduler())
            .setMergePolicy(IndexFiles.mergePolicy()));
  }
}
