package dev.cenotaph.hub;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.cenotaph.hub.connector.Connector;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.v1.Hosting;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens stores from the hub's own folder of {@code NAME.json} files, which is its only source of
 * addresses. A file is read at every use, so a change needs no restart. Thread-safe.
 */
final class StoreFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFiles.class);
  private static final int MAX_FILE_BYTES = 64 << 10;
  private static final Duration LONGEST_CALL = Duration.ofSeconds(30);

  record Opened(ReadableStore store, Connector.Capabilities can) {
    <T> T as(Class<T> role) throws StoreFailure {
      if (!role.isInstance(store)) {
        throw new StoreFailure("its connector gives no " + role.getSimpleName());
      }
      return role.cast(store);
    }

    /** Throws unless the store answers at the level for which it was opened. */
    void reach(StoreLevel level) throws StoreFailure {
      StoreRole.of(store, level).reach(this);
    }
  }

  /** {@code opened} is null if the connector refused the settings. */
  private record Known(ByteString settings, @Nullable Opened opened) {}

  private final String hub;
  private final Path folder;
  private final Duration longestCall;
  private final Map<String, Connector> connectors;
  private final Map<String, Known> known = new ConcurrentHashMap<>();
  private final Supplier<List<ByteString>> everyFile =
      Suppliers.memoizeWithExpiration(this::readAll, Duration.ofSeconds(1));

  StoreFiles(String hub, Path folder, Iterable<Connector> connectors) {
    this(hub, folder, connectors, LONGEST_CALL);
  }

  StoreFiles(String hub, Path folder, Iterable<Connector> connectors, Duration longestCall) {
    this.longestCall = longestCall;
    this.hub = hub;
    this.folder = folder;
    this.connectors = Maps.uniqueIndex(connectors, Connector::kind);
  }

  boolean worksInBackground(String kind) {
    return backgroundKinds().contains(kind);
  }

  List<String> backgroundKinds() {
    return List.copyOf(Maps.filterValues(connectors, Connector::worksInBackground).keySet());
  }

  /** Other stores may join while they are down, and before the hubs have their files. */
  void checkJoin(String store, Hosting hosting) throws StoreFailure {
    Connector connector = connectorOf(hosting);
    if (connector.worksInBackground()) {
      StoreLevel level = StoreLevel.of(hosting);
      ByteString settings = read(store + ".json");
      try {
        new Opened(build(connector, settings, level), connector.capabilities()).reach(level);
      } catch (IllegalArgumentException e) {
        throw new StoreFailure("its settings are invalid: " + e.getMessage());
      }
    }
  }

  private Connector connectorOf(Hosting hosting) throws StoreFailure {
    Connector connector = connectors.get(hosting.getKind());
    if (connector == null || !connector.capabilities().levels().contains(hosting.getLevel())) {
      throw new StoreFailure(
          hub + " has no connector for a " + hosting.getLevel() + " " + hosting.getKind());
    }
    return connector;
  }

  private ReadableStore build(Connector connector, ByteString settings, StoreLevel level) {
    return Connectors.within(
        connector, () -> connector.open(settings.toByteArray(), level, everyFile));
  }

  Opened open(String store, Hosting hosting) throws StoreFailure {
    if (hosting.getKind().equals(Hubs.UNKNOWN_KIND)) {
      throw new StoreFailure(
          "a recovery found only its file; add it again with store add, or retire it");
    }
    Connector connector = connectorOf(hosting);
    ByteString settings = connector.takesSettings() ? read(store + ".json") : ByteString.EMPTY;
    String key = store + "/" + hosting.getLevel();
    Known now =
        known.compute(
            key,
            (same, last) ->
                last != null && last.settings.equals(settings)
                    ? last
                    : new Known(
                        settings, parse(store, connector, settings, StoreLevel.of(hosting))));
    if (now.opened == null) {
      throw new StoreFailure(hub + " has an invalid " + store + ".json; see its log");
    }
    return now.opened;
  }

  private ByteString read(String name) throws StoreFailure {
    try (InputStream in = Files.newInputStream(folder.resolve(name))) {
      return ByteString.copyFrom(in.readNBytes(MAX_FILE_BYTES));
    } catch (IOException e) {
      throw new StoreFailure(hub + " cannot read " + name + " in its folder of stores");
    }
  }

  private List<ByteString> readAll() {
    List<ByteString> all = new ArrayList<>();
    for (String name : requireNonNullElse(folder.toFile().list(), new String[0])) {
      try {
        if (name.endsWith(".json")) {
          all.add(read(name));
        }
      } catch (StoreFailure e) {
        // That file's own store reports it.
      }
    }
    return all;
  }

  private @Nullable Opened parse(
      String store, Connector connector, ByteString settings, StoreLevel level) {
    try {
      ReadableStore opened = build(connector, settings, level);
      return new Opened(
          connector.hasDeadlines() || connector.worksInBackground()
              ? opened
              : Deadline.on(opened, longestCall),
          connector.capabilities());
    } catch (IllegalArgumentException e) {
      LOG.error("{}.json is invalid: {}", store, e.getMessage());
      return null;
    }
  }

  @Override
  public void close() {
    connectors.values().forEach(Connector::close);
  }
}
