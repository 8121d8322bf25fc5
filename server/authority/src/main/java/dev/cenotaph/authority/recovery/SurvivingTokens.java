package dev.cenotaph.authority.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingInt;
import static java.util.function.BinaryOperator.maxBy;

import com.google.common.collect.Iterables;
import dev.cenotaph.authority.state.SealKey;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Salvage;
import dev.cenotaph.authority.state.v1.TokenChange;
import dev.cenotaph.core.Io;
import dev.cenotaph.http.SavedTokens;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Token;
import dev.cenotaph.protocol.v1.TokenList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * The merge of all surviving copies of the token list. A store's copy can only revoke, with a seal:
 * a token that no disk, backup or configuration has is not brought back, since any store could have
 * made it up.
 */
final class SurvivingTokens {
  private final NodeConfig config;
  private final List<Image> images;
  private final List<Token> configured;

  /** In the authority's own lists, the latest first. */
  private final List<Token> issued;

  private final List<Token> heard;
  private final Set<String> revoked;

  /** By token, a store node that says it is revoked, and shows no seal for that. */
  private final Map<String, String> unsealed = new HashMap<>();

  /** {@code images} has the latest first. */
  SurvivingTokens(NodeConfig config, List<Image> images, List<StoreCopy> stores) {
    this.config = config;
    this.images = images;
    configured = config.grants().stream().map(Grant::toMessage).toList();
    issued = images.stream().flatMap(image -> tokenList(image).getTokensList().stream()).toList();
    heard = new ArrayList<>(issued);
    heard.addAll(SavedTokens.load(config).tokenList().getTokensList());
    revoked = new HashSet<>();
    heard.stream().filter(t -> t.getRevokedIn() != 0).forEach(t -> revoked.add(t.getSha256()));
    // A backup's key is a stand-in, which anyone who has the backup knows.
    List<SealKey> keys =
        SealKey.configured(config).exists()
            ? List.of(SealKey.configured(config))
            : images.stream().map(image -> image.view().controls().sealKey()).toList();
    for (StoreCopy store : stores) {
      for (Token token : store.status().getTokenList().getTokensList()) {
        if (keys.stream().anyMatch(key -> key.revoked(token))) {
          revoked.add(token.getSha256());
        } else if (token.getRevokedIn() != 0) {
          unsealed.putIfAbsent(token.getSha256(), store.name());
        }
      }
    }
    stores.forEach(store -> heard.addAll(store.status().getTokenList().getTokensList()));
  }

  /**
   * Settles each revocation that a store node reports and cannot prove, and gives a note on each.
   * To ignore it may revive a token, and to believe it would let a store revoke anyone's.
   */
  List<String> settle(Ruling ruling) {
    List<String> notes = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    Set<String> strangers = new TreeSet<>(ruling.keptTokens());
    for (Token token : Iterables.concat(configured, issued)) {
      String node = unsealed.remove(token.getSha256());
      if (node == null || revoked.contains(token.getSha256())) {
        continue;
      }
      String doubt =
          "%s says that the token %s was revoked, but cannot prove it"
              .formatted(node, token.getName());
      strangers.remove(token.getName());
      if (ruling.keptTokens().contains(token.getName())) {
        notes.add(doubt + ". It works, on the operator's word.");
      } else if (ruling.revokeOthers()) {
        revoked.add(token.getSha256());
        notes.add(doubt + ". It is revoked, on the operator's word.");
      } else {
        problems.add(doubt);
      }
    }
    if (!problems.isEmpty()) {
      problems.add(
          "name each token that must work with --keep-token, and revoke the others with --revoke-doubtful");
    }
    strangers.forEach(
        name -> problems.add(name + " is named with --keep-token, but is not in doubt"));
    RecoveryRefusedException.throwIfAny(problems);
    return notes;
  }

  /** The nodes of the stores that joined the running cluster, each of which brought a token. */
  List<String> newcomers() {
    return heard.stream()
        .filter(t -> is(Role.NODE, t) && !t.getJoinedEmpty())
        .map(Token::getName)
        .distinct()
        .toList();
  }

  /** The name of the operator who holds a token. No node is serving that could check it. */
  String operator(String secret) {
    Grants grants = new Grants(config.grants());
    grants.learn(TokenList.newBuilder().setVersion(1).addAllTokens(lacking(List.of())).build());
    return grants
        .authenticate("Bearer " + secret)
        .filter(grant -> grant.role() == Role.OPERATOR && !revoked.contains(grant.tokenSha256()))
        .map(Grant::name)
        .orElseThrow(
            () ->
                new RecoveryRefusedException(
                    "this needs an operator's token, and yours is none, is revoked, or is newer than"
                        + " every disk and backup; use another operator's, or add one under a new"
                        + " name to the grants in each authority node's node.json"));
  }

  /** Adds what the state lacks, and revokes again, so that no revoked token works even briefly. */
  void mergeInto(Image state) {
    SealKey configuredKey = SealKey.configured(config);
    if (configuredKey.exists() && !state.view().controls().sealKey().equals(configuredKey)) {
      state.apply(configuredKey.adoption());
    }
    Salvage.Builder found =
        Salvage.newBuilder().addAllTokens(lacking(tokenList(state).getTokensList()));
    describeNewcomers(state, found);
    state.salvage(found);
    for (Token token : Grants.merge(configured, tokenList(state))) {
      if (token.getRevokedIn() == 0 && revoked.contains(token.getSha256())) {
        TokenChange.Builder change =
            TokenChange.newBuilder().setToken(token).addAllConfigured(configured);
        state.apply(
            Change.newBuilder()
                .setBy("recovery")
                .setControl(Control.newBuilder().setRevokeToken(change)));
      }
    }
  }

  /**
   * The tokens to add to a list. Of two that forks gave one name, the later fork's stands. A node
   * that has run since before another joined knows that one's token only from the list.
   */
  private List<Token> lacking(List<Token> listed) {
    Set<String> names = new HashSet<>();
    listed.forEach(token -> names.add(token.getName()));
    Map<String, Boolean> joinedEmpty = new HashMap<>();
    heard.stream()
        .filter(t -> is(Role.NODE, t))
        .forEach(t -> joinedEmpty.putIfAbsent(t.getName(), t.getJoinedEmpty()));
    Stream<Token> nodes =
        configured.stream()
            .filter(t -> is(Role.NODE, t) && joinedEmpty.containsKey(t.getName()))
            .map(
                t ->
                    t.toBuilder()
                        .setJoinedEmpty(joinedEmpty.getOrDefault(t.getName(), false))
                        .build())
            .map(this::withPrimary);
    return Stream.concat(issued.stream(), nodes).filter(t -> names.add(t.getName())).toList();
  }

  /** A replica's token names the store whose log it may read. */
  private Token withPrimary(Token node) {
    Token.Builder token = node.toBuilder().clearStores();
    config.cluster().stores().stream()
        .filter(store -> store.name().equals(StoreSpec.storeOfNode(node.getName())))
        .flatMap(store -> Stream.ofNullable(store.primary()))
        .forEach(token::addStores);
    return token.build();
  }

  /** Such a node also knows the other's address only from the state. */
  private void describeNewcomers(Image state, Salvage.Builder found) {
    Map<String, String> maps = new HashMap<>(state.view().controls().saved().getNewcomersMap());
    BiConsumer<String, String> offer =
        (store, json) -> maps.merge(store, json, maxBy(comparingInt(m -> nodeCount(store, m))));
    images.forEach(image -> image.view().controls().saved().getNewcomersMap().forEach(offer));
    ClusterMap cluster = config.cluster();
    List<String> newcomers = newcomers();
    for (StoreSpec store : cluster.stores()) {
      List<NodeSpec> nodes = cluster.nodesOf(store.name());
      if (nodes.stream().anyMatch(node -> newcomers.contains(node.name()))) {
        ClusterMap map =
            new ClusterMap(
                cluster.id(),
                List.of(store),
                Stream.concat(cluster.authority().stream(), nodes.stream()).toList());
        offer.accept(store.name(), Io.call(() -> Json.MAPPER.writeValueAsString(map)));
      }
    }
    found.putAllNewcomers(maps);
  }

  private static int nodeCount(String store, String map) {
    return map.isEmpty()
        ? 0
        : Json.parse(map.getBytes(UTF_8), ClusterMap.class).nodesOf(store).size();
  }

  private static TokenList tokenList(Image image) {
    return image.view().controls().saved().getTokenList();
  }

  private static boolean is(Role role, Token token) {
    return token.getRole().equals(role.name());
  }
}
