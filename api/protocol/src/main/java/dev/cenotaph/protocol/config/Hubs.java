package dev.cenotaph.protocol.config;

import java.nio.file.Path;

/** The names of the hubs, which are the nodes that serve stores that have none of their own. */
public final class Hubs {
  /** What a hub has for a store in {@code cluster.json}. No store can have this name. */
  public static final String LABEL = "(hub)";

  /** The hubs are {@code hub-0}, {@code hub-1} and so on, so no store beside them is named this. */
  public static final String NAME = "hub";

  /** The hubs register as the copies of one shard that holds nothing. */
  public static final StoreSpec SPEC = new StoreSpec(NAME, StoreKind.EXTERNAL, 1, null);

  /** The fault of a store that asks for identifiers. The directory waits while a store has it. */
  public static final String LACKS_NEEDS =
      "it needs identifiers that it was not added with; see store add --needs";

  /** How a store's error begins if the directory failed to give a subject's identifiers. */
  public static final String DIRECTORY_FAILED = "the directory gave no ";

  /** How a store's error ends if it has rows of a reopened subject whose age it cannot tell. */
  public static final String ASKS_ABOUT_ROWS =
      "Say whether they are old or new, with cenotaph store reopened-rows";

  /** Of a store that a recovery knew only by a hub's file. No connector serves it. */
  public static final String UNKNOWN_KIND = "(unknown)";

  private Hubs() {}

  /** A hub's folder of {@code NAME.json} files, which say where its stores are. */
  public static Path storesFolder(NodeSpec hub) {
    return Path.of(hub.dataDir()).resolveSibling("stores");
  }
}
