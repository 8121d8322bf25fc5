package dev.cenotaph.protocol.config;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds who holds a bearer token. */
public final class Grants {
  private static final String SCHEME = "Bearer ";

  private final Map<String, Grant> byHash;

  public Grants(List<Grant> grants) {
    byHash = grants.stream().collect(Collectors.toMap(Grant::tokenSha256, grant -> grant));
  }

  /** The grant behind the value of an {@code Authorization} header. */
  public Optional<Grant> authenticate(@Nullable String header) {
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return Optional.empty();
    }
    return Optional.ofNullable(byHash.get(Grant.hash(header.substring(SCHEME.length()).trim())));
  }
}
