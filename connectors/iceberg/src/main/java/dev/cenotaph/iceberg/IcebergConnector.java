package dev.cenotaph.iceberg;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.hub.connector.Connector;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.StoreLevel;
import java.util.Set;

/** The connector for Iceberg tables behind one REST catalog. */
public final class IcebergConnector implements Connector {
  @Override
  public String kind() {
    return "iceberg";
  }

  @Override
  public Capabilities capabilities() {
    return new Capabilities(Set.of("counted"), /* export= */ false, 1);
  }

  @Override
  public boolean worksInBackground() {
    return true;
  }

  @Override
  public ReadableStore open(byte[] settings, StoreLevel level) {
    checkArgument(level == StoreLevel.COUNTED, "Iceberg tables join only at the level counted");
    return new Lake(Json.parse(settings, LakeSettings.class));
  }
}
