package dev.cenotaph.spring;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;
import org.springframework.boot.context.properties.bind.Name;

/**
 * The settings under {@code cenotaph}.
 *
 * @param store the name under which the service has joined
 * @param appFile the cluster's app.json
 * @param hubTokenFile holds the token that the hubs must show
 * @param writerToken replaces the one in the app file
 * @param timeout how long a read or write waits for a hub
 */
@ConfigurationProperties("cenotaph")
public record CenotaphProperties(
    @Name("store") @Nullable String store,
    @Name("app-file") @Nullable String appFile,
    @Name("hub-token-file") @Nullable String hubTokenFile,
    @Name("writer-token") @Nullable String writerToken,
    @Name("timeout") @DefaultValue("30s") Duration timeout) {

  static String required(@Nullable String value, String name) {
    if (value == null || value.isBlank()) {
      throw new IllegalArgumentException("Set cenotaph." + name);
    }
    return value;
  }

  @Override
  public String toString() {
    return "The settings of " + store;
  }
}
