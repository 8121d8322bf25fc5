package dev.cenotaph.authority.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files in which Ratis keeps its term and vote, and its last applied configuration. It gives a
 * draft the file's name even if the write failed, so a full disk leaves either one cut short.
 */
record RaftMetaFiles(Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMetaFiles.class);

  /** Throws if the file is cut short, which only a failed save does. */
  long savedTerm() throws IOException {
    Properties saved = termAndVote();
    if (!whole(saved)) {
      throw new IOException(termFile() + " is cut short. The disk may be full");
    }
    return Long.parseLong(saved.getProperty("term"));
  }

  /** Throws if the folder takes no new file. */
  void probe() throws IOException {
    Files.delete(Files.write(folder.resolve("probe"), new byte[1]));
  }

  /**
   * Leaves files that Ratis can start on. The {@link StartupGate} covers a forgotten term and vote,
   * and a configuration that could not be applied is still in the log.
   */
  void mend(String self, Io.Call<Long> termOfLog) throws IOException {
    if (Files.exists(termFile()) && !whole(termAndVote())) {
      LOG.warn("{} was cut short, so the term comes from the log and the others", termFile());
      String spentVote = "term=" + termOfLog.call() + "\nvotedFor=" + self + "\n";
      DurableFiles.replace(termFile(), spentVote.getBytes(UTF_8));
    }
    Path configuration = folder.resolve("raft-meta.conf");
    if (Files.exists(configuration) && !holdsConfiguration(configuration)) {
      LOG.warn("{} was cut short, so the configuration comes from the log", configuration);
      Files.delete(configuration);
    }
  }

  private static boolean holdsConfiguration(Path file) throws IOException {
    try {
      return LogEntryProto.parseFrom(Files.readAllBytes(file)).hasConfigurationEntry();
    } catch (InvalidProtocolBufferException cutShort) {
      return false;
    }
  }

  private static boolean whole(Properties saved) {
    return !saved.getProperty("term", "").isEmpty() && saved.containsKey("votedFor");
  }

  private Properties termAndVote() throws IOException {
    Properties saved = new Properties();
    try (Reader reader = Files.newBufferedReader(termFile(), UTF_8)) {
      saved.load(reader);
    }
    return saved;
  }

  private Path termFile() {
    return folder.resolve("raft-meta");
  }
}
