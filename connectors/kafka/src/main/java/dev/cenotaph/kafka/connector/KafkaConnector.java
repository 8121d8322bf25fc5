package dev.cenotaph.kafka.connector;

import dev.cenotaph.hub.connector.Connector;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.protocol.StoreLevel;
import java.util.Set;

/** The kind {@code kafka}. It is sealed if some of its consumers do not poll through the gate. */
public final class KafkaConnector implements Connector {
  @Override
  public String kind() {
    return "kafka";
  }

  @Override
  public Capabilities capabilities() {
    return new Capabilities(Set.of(StoreLevel.FENCED.text(), StoreLevel.SEALED.text()), false, 1);
  }

  @Override
  public boolean worksInBackground() {
    return true;
  }

  @Override
  public ReadableStore open(byte[] settings, StoreLevel level) {
    return new KafkaStore(KafkaSettings.parse(settings), level);
  }
}
