package dev.cenotaph.hub.service;

import dev.cenotaph.hub.connector.Connector;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.protocol.Json;
import java.util.Set;

/** The connector for a team's own service, which answers HTTP calls under {@code /cenotaph/v1}. */
public final class ServiceConnector implements Connector {
  public static final String KIND = "service";
  public static final String FENCED = "fenced";
  public static final int BATCH = 512;

  private final ServiceCalls calls = new ServiceCalls();

  @Override
  public String kind() {
    return KIND;
  }

  @Override
  public Capabilities capabilities() {
    return new Capabilities(Set.of(FENCED), /* export= */ true, BATCH);
  }

  @Override
  public GuardedStore open(byte[] settings) {
    return new ServiceClient(calls, Json.parse(settings, ServiceAddress.class));
  }

  @Override
  public void close() {
    calls.close();
  }
}
