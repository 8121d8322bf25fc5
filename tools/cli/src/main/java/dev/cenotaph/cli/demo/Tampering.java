package dev.cenotaph.cli.demo;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.Layout;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What someone with a login on a key-value node's machine can do to its first shard's files. */
record Tampering(NodeConfig node) {
  /** Only while the node is stopped. */
  void plantRowOf(Customer customer) throws IOException {
    Path data = new DataFolder(Layout.of(node, 0).data()).current();
    Value name = new Value.InMemory(ByteString.copyFromUtf8(customer.name()));
    try (JournaledEngine engine = JournaledEngine.open(data, Engines.of(StoreKind.KEY_VALUE))) {
      long offset = engine.marker().offset() + 1;
      engine
          .rows()
          .apply(
              List.of(new Change.Put(offset, customer.id(), Generations.FIRST, "imported", name)));
      // Otherwise the next start would redo the journalled sweep, and remove the row unnoticed.
      engine.checkpoint(engine.marker());
    }
  }

  /** Whether the name can be read in a primary's write log, which is not compressed. */
  boolean logNames(Customer customer) throws IOException {
    byte[] name = customer.name().getBytes(StandardCharsets.UTF_8);
    try (Stream<Path> files = Files.list(Layout.of(node, 0).writes())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        try {
          if (Bytes.indexOf(Files.readAllBytes(file), name) >= 0) {
            return true;
          }
        } catch (NoSuchFileException replacedMeanwhile) {
          return logNames(customer);
        }
      }
      return false;
    }
  }
}
