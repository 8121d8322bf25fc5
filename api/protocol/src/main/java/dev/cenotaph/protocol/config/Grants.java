package dev.cenotaph.protocol.config;

import static java.util.stream.Collectors.toSet;
import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.cenotaph.protocol.members.KnownMembers;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.protocol.v1.Token;
import dev.cenotaph.protocol.v1.TokenList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds who holds a bearer token, in the node's configuration or in the authority's token list. */
public final class Grants {
  public static final String MAY_BE_NEW =
      "This node does not know the token, and cannot reach the authority to ask. Nothing was done";

  private static final String SCHEME = "Bearer ";

  private final List<Token> configured;
  private final @Nullable String store;
  private final KnownMembers authority = new KnownMembers();
  private List<Token> ofMembers = List.of();
  private List<Token> reconfigured = List.of();
  private volatile Supplier<CompletableFuture<Boolean>> refresh =
      () -> CompletableFuture.completedFuture(true);
  private volatile TokenList tokenList = TokenList.getDefaultInstance();
  private volatile Map<String, Grant> byHash;
  private volatile CompletableFuture<?> current = CompletableFuture.completedFuture(null);

  /** A later store's node may get the name of an app's token. */
  private record Holder(String name, boolean isNode) {
    static Holder of(Token token) {
      return new Holder(token.getName(), token.getRole().equals(Role.NODE.name()));
    }
  }

  public Grants(List<Grant> grants) {
    this(grants, null);
  }

  /** The grants of a node of this store, or of the authority if that is null. */
  public Grants(List<Grant> grants, @Nullable String store) {
    this.store = store;
    configured = grants.stream().map(Grant::toMessage).toList();
    byHash = live(configured);
    authority.listen(this::admit);
  }

  /** Which nodes make up the authority, and so have its rights. */
  public KnownMembers authority() {
    return authority;
  }

  /**
   * The configured tokens and the listed ones, revoked ones included. A name in the configuration
   * replaces the listed token of that name, so that new keys for a node shut out its old ones.
   */
  public static List<Token> merge(List<Token> configured, TokenList tokenList) {
    Set<Holder> holders = configured.stream().map(Holder::of).collect(toSet());
    Map<String, Token> byHash = new LinkedHashMap<>();
    configured.forEach(token -> byHash.put(token.getSha256(), token));
    tokenList.getTokensList().stream()
        .filter(token -> token.getRevokedIn() != 0 || !holders.contains(Holder.of(token)))
        .forEach(token -> byHash.put(token.getSha256(), token));
    return List.copyOf(byHash.values());
  }

  /**
   * The listed tokens that this node's configuration has replaced. Each would count again if its
   * node left the configuration, unless it is revoked.
   */
  public synchronized List<Token> replaced() {
    return tokenList.getTokensList().stream()
        .filter(token -> token.getRevokedIn() == 0 && Holder.of(token).isNode)
        .filter(token -> !byHash.containsKey(token.getSha256()))
        .toList();
  }

  /** The grant behind the value of an {@code Authorization} header. */
  public Optional<Grant> authenticate(@Nullable String header) {
    return tokenIn(header).map(Grant::hash).map(byHash::get);
  }

  /**
   * Whether a header that named no grant may hold a token that was created while this node was
   * down, paused or cut off. Its caller should ask again, and not be told that the token is
   * invalid. The answer never fails, and comes within a few seconds.
   */
  public CompletableFuture<Boolean> mayBeNew(@Nullable String header) {
    String hash = tokenIn(header).filter(Grant::wellFormed).map(Grant::hash).orElse(null);
    if (hash == null || listed(hash)) {
      // The list that has the token may have arrived since the caller looked.
      return CompletableFuture.completedFuture(hash != null && byHash.containsKey(hash));
    }
    return refresh.get().thenApply(heard -> !heard || byHash.containsKey(hash));
  }

  /** {@code asker} fetches the token lists afresh, and says whether a majority gave theirs. */
  public void refreshWith(Supplier<CompletableFuture<Boolean>> asker) {
    refresh = asker;
  }

  /** What a token that was authenticated earlier now grants, which takes no hashing. */
  public Optional<Grant> renew(Grant earlier) {
    return Optional.ofNullable(byHash.get(earlier.tokenSha256()));
  }

  /** Whether a grant that was authenticated earlier is still in force. */
  public boolean stands(Grant grant) {
    return byHash.containsKey(grant.tokenSha256());
  }

  /** Why the grant is not valid on this node, or null if it is valid. */
  public @Nullable String limitOf(Grant grant) {
    return store == null || grant.mayUse(store)
        ? null
        : "This token is limited to the stores " + grant.stores();
  }

  /**
   * Merges in a token list of any age. The newest says which tokens exist, and a revocation in any
   * of them is never forgotten.
   */
  public synchronized void learn(TokenList heard) {
    TokenList newest = heard.getVersion() > tokenList.getVersion() ? heard : tokenList;
    Map<String, Token> tokens = new LinkedHashMap<>();
    newest.getTokensList().forEach(token -> tokens.put(token.getSha256(), token));
    Stream.concat(tokenList.getTokensList().stream(), heard.getTokensList().stream())
        .filter(token -> token.getRevokedIn() != 0)
        .forEach(
            revoked ->
                tokens.merge(
                    revoked.getSha256(),
                    revoked,
                    (one, next) -> one.getRevokedIn() != 0 ? one : next));
    TokenList merged = newest.toBuilder().clearTokens().addAllTokens(tokens.values()).build();
    // In this order, because whoever sees the version relies on its revocations.
    byHash = inForce(merged);
    tokenList = merged;
  }

  /**
   * Takes the grants of a configuration that has changed while the node runs. Only a known node's
   * new token counts, beside its old one, so that it is heard whichever of the two restarts first.
   */
  public synchronized void admitNewNodeTokens(List<Grant> grants) {
    reconfigured =
        grants.stream().filter(grant -> grant.role() == Role.NODE).map(Grant::toMessage).toList();
    byHash = inForce(tokenList);
  }

  /** Says that revocations may be missing until the future, which must not fail, completes. */
  public void currentAfter(CompletableFuture<?> heard) {
    current = heard;
  }

  /**
   * Blocks until the future given to {@link #currentAfter} completes. A server calls this before it
   * listens.
   */
  public void awaitCurrent() {
    current.join();
  }

  /** The merge of every token list that this node has received. */
  public TokenList tokenList() {
    return tokenList;
  }

  /** The member list brings a later member's token, which must be known before any log is read. */
  private synchronized void admit(MemberList list) {
    ofMembers =
        Stream.concat(new Membership(list).everyone().stream(), list.getRemovedList().stream())
            .filter(node -> !node.getTokenSha256().isEmpty())
            .map(
                node ->
                    new Grant(node.getName(), Role.NODE, node.getTokenSha256(), List.of())
                        .toMessage())
            .toList();
    byHash = inForce(tokenList);
  }

  private Map<String, Grant> inForce(TokenList listed) {
    List<Token> known = merge(configured, listed.toBuilder().addAllTokens(ofMembers).build());
    Set<Holder> holders = known.stream().map(Holder::of).collect(toSet());
    Map<String, Token> tokens = new LinkedHashMap<>();
    Stream.concat(known.stream(), reconfigured.stream())
        .filter(token -> holders.contains(Holder.of(token)))
        .forEach(token -> tokens.putIfAbsent(token.getSha256(), token));
    return live(List.copyOf(tokens.values()));
  }

  private boolean listed(String sha256) {
    return tokenList.getTokensList().stream().anyMatch(token -> token.getSha256().equals(sha256));
  }

  private static Optional<String> tokenIn(@Nullable String header) {
    return Optional.ofNullable(header)
        .filter(text -> text.regionMatches(true, 0, SCHEME, 0, SCHEME.length()))
        .map(text -> text.substring(SCHEME.length()).trim());
  }

  private static Map<String, Grant> live(List<Token> tokens) {
    return tokens.stream()
        .filter(token -> token.getRevokedIn() == 0)
        .collect(toUnmodifiableMap(Token::getSha256, Grant::from));
  }
}
