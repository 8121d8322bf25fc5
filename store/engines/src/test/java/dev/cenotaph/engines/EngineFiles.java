package dev.cenotaph.engines;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import dev.cenotaph.participant.contract.Residue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.StandardDirectoryReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.Version;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.TableProperties;

/**
 * Finds a marker in the engines' files, with the libraries' own readers and none of the engines'
 * code. Each file is opened by itself, so one that no manifest or commit names is read too.
 */
public final class EngineFiles {
  private EngineFiles() {}

  public static List<String> holding(Path folder, String marker) throws IOException {
    RocksDB.loadLibrary();
    return Residue.find(folder, marker, EngineFiles::decodesTo);
  }

  private static boolean decodesTo(Path file, String marker) throws IOException {
    String name = String.valueOf(file.getFileName());
    return name.endsWith(".sst")
        ? inTable(file, marker)
        : name.endsWith(".si") && inSegment(file, marker);
  }

  /**
   * The reader does not show the keys of deletions, so a table of row keys that has any counts as a
   * find.
   */
  private static boolean inTable(Path file, String marker) throws IOException {
    try (Options options = new Options();
        ReadOptions read = new ReadOptions().setTotalOrderSeek(true);
        SstFileReader table = new SstFileReader(options)) {
      table.open(file.toString());
      TableProperties properties = table.getTableProperties();
      if (holds(properties.getColumnFamilyName(), "rows") && properties.getNumDeletions() > 0) {
        return true;
      }
      try (SstFileReaderIterator entries = table.newIterator(read)) {
        for (entries.seekToFirst(); entries.isValid(); entries.next()) {
          if (holds(entries.key(), marker) || holds(entries.value(), marker)) {
            return true;
          }
        }
        entries.status();
        return false;
      }
    } catch (RocksDBException e) {
      throw new IOException("Cannot decode " + file, e);
    }
  }

  /** Reads every term, those of deleted documents too. Doc values are not compressed. */
  private static boolean inSegment(Path info, String marker) throws IOException {
    try (Directory folder = new NIOFSDirectory(Objects.requireNonNull(info.getParent()))) {
      Codec codec = Codec.getDefault();
      String name = MoreFiles.getNameWithoutExtension(info);
      SegmentInfo segment =
          codec.segmentInfoFormat().read(folder, name, idIn(folder, name + ".si"), IOContext.READ);
      segment.setCodec(codec);
      SegmentInfos alone = new SegmentInfos(Version.LATEST.major);
      alone.add(new SegmentCommitInfo(segment, 0, 0, -1, -1, -1, null));
      try (var reader = StandardDirectoryReader.open(folder, alone, List.of(), null)) {
        var leaf = reader.leaves().get(0).reader();
        for (FieldInfo field : leaf.getFieldInfos()) {
          TermsEnum terms = Terms.getTerms(leaf, field.name).iterator();
          for (BytesRef term; (term = terms.next()) != null; ) {
            if (term.utf8ToString().contains(marker)) {
              return true;
            }
          }
        }
        return false;
      }
    }
  }

  private static byte[] idIn(Directory folder, String file) throws IOException {
    try (IndexInput in = folder.openInput(file, IOContext.READONCE)) {
      in.seek(CodecUtil.headerLength("Lucene90SegmentInfo"));
      byte[] id = new byte[StringHelper.ID_LENGTH];
      in.readBytes(id, 0, id.length);
      return id;
    }
  }

  private static boolean holds(byte[] bytes, String marker) {
    return new String(bytes, ISO_8859_1).contains(marker);
  }
}
