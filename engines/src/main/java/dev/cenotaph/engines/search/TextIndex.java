package dev.cenotaph.engines.search;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.IOUtils;

/** The words of every row, indexed in the background. A read first waits for what came before. */
final class TextIndex implements Closeable {
  /** Part of the stored format. */
  private static final int LANES = 4;

  private final Analyzer analyzer = new StandardAnalyzer();
  private final List<Lane> lanes = new ArrayList<>();

  TextIndex(Path folder) throws IOException {
    try {
      for (int i = 0; i < LANES; i++) {
        lanes.add(new Lane(folder.resolve(Integer.toString(i)), analyzer));
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  void apply(List<Change> changes) {
    ListMultimap<Lane, Change> parts = ArrayListMultimap.create();
    for (Change change : changes) {
      if (change instanceof Claim claim) {
        parts.put(laneOf(claim.subject()), change);
      }
    }
    Multimaps.asMap(parts).forEach(Lane::apply);
  }

  void sweep(List<Target> targets) {
    Multimaps.asMap(Multimaps.index(targets, target -> laneOf(target.subject())))
        .forEach(Lane::sweep);
  }

  /** Counts each target's documents. */
  long[] count(List<Target> targets) throws IOException {
    ListMultimap<Lane, Integer> parts = ArrayListMultimap.create();
    IntStream.range(0, targets.size())
        .boxed()
        .sorted(Comparator.comparing(i -> targets.get(i).subject()))
        .forEach(i -> parts.put(laneOf(targets.get(i).subject()), i));
    catchUp(parts.keySet());
    long[] counts = new long[targets.size()];
    for (Lane lane : parts.keySet()) {
      DirectoryReader reader = lane.acquire();
      try {
        DocumentCounter counter = new DocumentCounter(reader);
        for (int i : parts.get(lane)) {
          counts[i] = counter.count(targets.get(i));
        }
      } finally {
        reader.decRef();
      }
    }
    return counts;
  }

  /** The rows that match best, among those that the filter shows. */
  List<Documents.Source> search(String text, int limit, ReadFilter filter) throws IOException {
    Query query = Queries.parse(text, analyzer);
    catchUp(lanes);
    List<IndexReader> readers = new ArrayList<>();
    try {
      for (Lane lane : lanes) {
        readers.add(lane.acquire());
      }
      try (IndexReader all = new MultiReader(readers.toArray(IndexReader[]::new), false)) {
        return Queries.best(all, query, limit, filter);
      }
    } finally {
      IOUtils.applyToAll(readers, IndexReader::decRef);
    }
  }

  RowScan rawScan() {
    return new TextScan(lanes);
  }

  void purge(Purge purge) throws IOException {
    for (Lane lane : lanes) {
      lane.purge(purge);
    }
  }

  void commit() throws IOException {
    catchUp(lanes);
    for (Lane lane : lanes) {
      lane.commit();
    }
  }

  void snapshot(Path folder) throws IOException {
    commit();
    for (int i = 0; i < LANES; i++) {
      lanes.get(i).snapshot(folder.resolve(Integer.toString(i)));
    }
  }

  @Override
  public void close() throws IOException {
    try (analyzer) {
      IOUtils.close(lanes);
    }
  }

  /** Not the hash that picks a shard, or a shard's subjects would crowd into some of the lanes. */
  private Lane laneOf(String subject) {
    int hash = Hashing.murmur3_32_fixed().hashUnencodedChars(subject).asInt();
    return lanes.get(Math.floorMod(hash, LANES));
  }

  private static void catchUp(Collection<Lane> lanes) {
    lanes.stream().map(Lane::catchUp).toList().forEach(CompletableFuture::join);
  }
}
