package dev.cenotaph.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The operator's commands, as the command line implements them. Each blocks, or throws. */
public interface Operator {
  void audit(String subject, Consumer<JsonNode> events) throws IOException;

  void export(String subject, OutputStream jsonLines) throws IOException;

  String publicKey() throws IOException;

  /** The certificate of a subject's first erasure. */
  byte[] firstCertificate(String subject) throws IOException;

  InputStream auditExport() throws IOException;

  /** Whether a store node answers that it serves, or that it lacks only the authority. */
  boolean sound(String node);

  /** What the cluster's health says is wrong now. */
  List<String> troubles() throws IOException;

  /** The name of the node that leads the fence log. */
  String leader() throws IOException;

  /** The items of the authority's shard map for one store. */
  void shards(String store, Consumer<JsonNode> shards) throws IOException;

  /** Asks every store to purge, and does not wait for that. */
  void purge() throws IOException;

  /** Adds an empty node that the cluster's files have, and orders another's copies moved to it. */
  void drain(String node, String to) throws IOException;

  /** Begins to double the shards of a store that has this many. */
  void split(String store, int fromShards) throws IOException;

  /** The stores that are being moved or split, each with the state of its split, or "moving". */
  Map<String, String> reshapes() throws IOException;

  void backup(String node) throws IOException;

  /** Restores the newest backup onto a stopped node on this machine, and says when it was taken. */
  Instant restore(String node) throws IOException;
}
