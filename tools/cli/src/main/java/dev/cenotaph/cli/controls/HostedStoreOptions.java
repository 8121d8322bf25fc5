package dev.cenotaph.cli.controls;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.core.Io;
import dev.cenotaph.hub.s3.BucketSettings;
import dev.cenotaph.hub.s3.S3Connector;
import dev.cenotaph.hub.service.ManualConnector;
import dev.cenotaph.hub.service.ServiceAddress;
import dev.cenotaph.hub.service.ServiceConnector;
import dev.cenotaph.launcher.HubFiles;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.levels.Levels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The part of {@code store add} that registers a store which the hubs serve. */
final class HostedStoreOptions {
  /** The hubs' own kinds. Only its connector understands the settings of any other. */
  private static final Map<String, String> OPTIONS_OF_KINDS =
      Map.of(
          ServiceConnector.KIND, "--url and --token-file",
          S3Connector.KIND, "--bucket-file",
          ManualConnector.KIND, "no settings");

  @Option(
      names = "--level",
      paramLabel = "LEVEL",
      description = "For a store that the hubs serve: fenced, sealed, counted or attested.")
  @Nullable String level;

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "For a service: its address, without /cenotaph/v1.")
  @Nullable String url;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "For a service: holds the bearer token that it expects of the hubs.")
  @Nullable Path tokenFile;

  @Option(
      names = "--bucket-file",
      paramLabel = "FILE",
      description = "For a bucket: holds its endpoint, name, prefix and keys.")
  @Nullable Path bucketFile;

  @Option(
      names = "--settings-file",
      paramLabel = "FILE",
      description = "For any other kind, such as kafka or iceberg: its connector's settings.")
  @Nullable Path settingsFile;

  @Option(
      names = "--new-address",
      description =
          "The store has joined already, and its data is now at this URL or in this bucket.")
  boolean newAddress;

  @Option(
      names = "--hub",
      paramLabel = "HUB",
      description = "For a service: the hub that sweeps it while that is up. Default: any.")
  @Nullable String hub;

  @Option(
      names = "--fence",
      paramLabel = "FENCE",
      description =
          "For a fenced service: gate, or local so that its reads and writes need no hub. Default: gate.")
  @Nullable String fence;

  @Option(
      names = "--directory",
      description = "For a fenced service: it tells which subjects have an e-mail address.")
  boolean directory;

  @Option(
      names = "--needs",
      paramLabel = "KIND",
      split = ",",
      description =
          "For an attested service: an identifier, such as email, that it is given from the directory.")
  List<String> needs = new ArrayList<>();

  /** A plug-in's kind is known only to the hubs, so a level is what marks such a store. */
  boolean applyTo(@Nullable String kind) {
    return ServiceConnector.KIND.equals(kind)
        || S3Connector.KIND.equals(kind)
        || ManualConnector.KIND.equals(kind)
        || bucketFile != null
        || settingsFile != null
        || level != null
        || url != null
        || tokenFile != null
        || fence != null
        || directory
        || !needs.isEmpty()
        || hub != null;
  }

  JsonNode register(HttpApi api, Path dir, String store, @Nullable String kind) throws IOException {
    ClusterFile cluster = Layout.readClusterFile(dir);
    List<String> hubs = Lists.transform(cluster.map().hubs(), NodeSpec::name);
    checkArgument(
        StoreSpec.isName(store),
        "A store's name is up to 48 lower-case letters, digits and hyphens");
    checkArgument(
        !hubs.isEmpty(), "The cluster has no hubs. Its topology needs \"hubs\": 2 or more");
    checkArgument(hub == null || hubs.contains(hub), "--hub must be one of %s", hubs);
    checkArgument(
        kind != null && !AddStoreCommand.hasOwnNodes(kind),
        "--level, --url, --token-file and --hub are for --kind service");
    checkArgument(
        level != null && StoreLevel.find(level).isPresent(),
        "--level must be fenced, sealed, counted or attested");
    checkArgument(
        (url == null) == (tokenFile == null), "Give both --url and --token-file, or neither");
    checkFit(kind);
    checkFence(api, kind);
    List<String> hosted = new ArrayList<>();
    boolean joined = false;
    for (JsonNode known : api.stores()) {
      String name = known.path("name").asText();
      joined |= name.equals(store);
      checkArgument(
          !name.equals(store)
              || List.of(kind, Hubs.UNKNOWN_KIND).contains(known.path("kind").asText()),
          "%s exists, with another kind",
          store);
      if (known.path("kind").asText().equals(kind) && !name.equals(store)) {
        hosted.add(name);
      }
    }
    Object settings = null;
    if (url != null && tokenFile != null) {
      checkArgument(
          cluster.caPem() == null,
          "Put %s.json in each hub's folder of stores, and leave out --url and --token-file",
          store);
      checkArgument(kind.equals(ServiceConnector.KIND), "--url is for --kind service");
      checkArgument(Files.isRegularFile(tokenFile), "%s: no such file", tokenFile);
      settings =
          unclaimed(
              Layout.open(dir),
              new ServiceAddress(url, Files.readString(tokenFile).strip()),
              hosted);
    } else if (bucketFile != null) {
      checkArgument(
          cluster.caPem() == null,
          "Put %s.json in each hub's folder of stores, and leave out --bucket-file",
          store);
      settings = unclaimed(Layout.open(dir), Json.read(bucketFile, BucketSettings.class), hosted);
    } else if (settingsFile != null) {
      checkArgument(
          cluster.caPem() == null,
          "Put %s.json in each hub's folder of stores, and leave out --settings-file",
          store);
      settings = Json.read(settingsFile, ObjectNode.class);
    } else if (cluster.caPem() == null && !kind.equals(ManualConnector.KIND)) {
      Path file = HubFiles.first(Layout.open(dir), store);
      checkArgument(
          Files.exists(file),
          "Give %s, since there is no %s",
          OPTIONS_OF_KINDS.getOrDefault(kind, "--settings-file"),
          file);
    }
    checkArgument(
        !joined || settingsFile == null || newAddress || isOnFile(dir, store, settings),
        "%s exists, with other settings. To replace them, add --new-address",
        store);
    if (joined && settings != null && !newAddress) {
      requireSamePlace(HubFiles.first(Layout.open(dir), store), settings, store);
    }
    String path = "/v1/stores/" + store;
    Map<String, Object> join =
        new HashMap<>(Map.of("kind", kind, "level", level, "directory", directory, "needs", needs));
    JsonNode added;
    if (settingsFile != null && settings != null) {
      join.put("check", true);
      added = withFile(Layout.open(dir), store, settings, () -> api.post(path + "/host", join));
    } else {
      if (!OPTIONS_OF_KINDS.containsKey(kind) && hasLevel6(api)) {
        join.put("check", true);
      }
      added = api.post(path + "/host", join);
      // Only now, or a refused command would point the hubs at another team's service.
      if (settings != null) {
        HubFiles.write(Layout.open(dir), store, settings);
      }
    }
    if (fence != null) {
      added = api.post(path + "/fence", Map.of("fence", fence));
    }
    return hub == null ? added : api.post(path + "/move", Map.of("hub", hub));
  }

  private void checkFence(HttpApi api, String kind) throws IOException {
    if (fence != null) {
      checkArgument(fence.equals("local") || fence.equals("gate"), "--fence must be local or gate");
      checkArgument(
          kind.equals(ServiceConnector.KIND) && StoreLevel.FENCED.text().equals(level),
          "--fence is for --kind service --level fenced");
      checkArgument(
          hasLevel6(api), "--fence needs feature level 6. Run \"cenotaph upgrade\" first");
    }
  }

  private static boolean hasLevel6(HttpApi api) throws IOException {
    return api.get("/v1/upgrade").path("level").asInt() >= Levels.OF_0_6;
  }

  private static boolean isOnFile(Path dir, String store, @Nullable Object settings)
      throws IOException {
    Path file = HubFiles.first(Layout.open(dir), store);
    return !Files.exists(file) || Json.read(file, ObjectNode.class).equals(settings);
  }

  /** A hub checks the store by its own file, so that comes first, and a refusal takes it back. */
  private static JsonNode withFile(
      Layout layout, String store, Object settings, Io.Call<JsonNode> join) throws IOException {
    Path file = HubFiles.first(layout, store);
    JsonNode before = Files.exists(file) ? Json.read(file, ObjectNode.class) : null;
    HubFiles.write(layout, store, settings);
    try {
      return join.call();
    } catch (Failure e) {
      // After no answer, the store may have joined.
      if (e.kind() != Failure.Kind.UNAVAILABLE && before == null) {
        HubFiles.delete(layout, store);
      } else if (before != null) {
        HubFiles.write(layout, store, before);
      }
      throw e;
    }
  }

  /** Another team's store of the same name would take this one's place, and leave it unswept. */
  private static void requireSamePlace(Path file, Object settings, String store)
      throws IOException {
    if (!Files.exists(file)) {
      return;
    }
    JsonNode before = Json.MAPPER.readTree(file.toFile());
    JsonNode after = Json.MAPPER.valueToTree(settings);
    if (Stream.of("url", "endpoint", "bucket", "prefix")
        .anyMatch(field -> !before.path(field).equals(after.path(field)))) {
      throw new Failure(
          Failure.Kind.REFUSED,
          store
              + " exists, at another address. If that store has moved, add --new-address. Otherwise choose another name");
    }
  }

  private void checkFit(String kind) {
    boolean attested = StoreLevel.ATTESTED.text().equals(level);
    boolean bucket = kind.equals(S3Connector.KIND);
    checkArgument(
        settingsFile == null || !OPTIONS_OF_KINDS.containsKey(kind),
        "--kind %s takes %s, and not --settings-file",
        kind,
        OPTIONS_OF_KINDS.get(kind));
    checkArgument(
        !OPTIONS_OF_KINDS.containsKey(kind) || !StoreLevel.SEALED.text().equals(level),
        "--kind %s cannot be sealed",
        kind);
    checkArgument(settingsFile == null || !directory, "Only a service can be the directory");
    checkArgument(bucket || bucketFile == null, "--bucket-file is for --kind s3");
    checkArgument(
        !bucket || !(attested || directory),
        "A bucket is fenced or counted, and cannot be the directory");
    checkArgument(
        !kind.equals(ManualConnector.KIND) || (attested && needs.isEmpty()),
        "A manual store is attested, and is given no identifiers");
  }

  private static BucketSettings unclaimed(Layout layout, BucketSettings bucket, List<String> others)
      throws IOException {
    for (String other : others) {
      Path file = HubFiles.first(layout, other);
      checkArgument(
          !Files.exists(file) || !Json.read(file, BucketSettings.class).overlaps(bucket),
          "%s overlaps the store %s",
          bucket,
          other);
    }
    return bucket;
  }

  /** Two stores with one database would take its mark from each other for ever. */
  private static ServiceAddress unclaimed(
      Layout layout, ServiceAddress address, List<String> others) throws IOException {
    for (String other : others) {
      Path file = HubFiles.first(layout, other);
      checkArgument(
          !Files.exists(file)
              || !address.isAt(Json.MAPPER.readTree(file.toFile()).path("url").asText()),
          "%s has joined already, as %s",
          address.url(),
          other);
    }
    return address;
  }
}
