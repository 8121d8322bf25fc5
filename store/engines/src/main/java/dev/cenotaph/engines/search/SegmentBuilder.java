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
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.SingleInstanceLockFactory;

/** Turns buffers into Lucene segments, in memory, where nothing can read them yet. */
final class SegmentBuilder {
  private static final int BLOCK_BITS = 18;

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

  /** The segment lies in the scratch memory, until that is next used. */
  Directory build(BufferReader.Contents contents, Scratch scratch) throws IOException {
    scratch.releaseBlocks();
    Directory memory =
        new ByteBuffersDirectory(
            new SingleInstanceLockFactory(),
            () ->
                new ByteBuffersDataOutput(
                    BLOCK_BITS, BLOCK_BITS, scratch::block, ByteBuffersDataOutput.NO_REUSE),
            ByteBuffersDirectory.OUTPUT_AS_MANY_BUFFERS);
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
