package dev.cenotaph.authority.archive;

import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.config.Role;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Shows how this node's archive stands, if it has one. */
public final class ArchiveRoute implements Consumer<Routes> {
  record Standing(@Nullable String folder, @Nullable Long lagMs, @Nullable String problem) {}

  private final @Nullable Archiver archiver;

  public ArchiveRoute(@Nullable Archiver archiver, MeterRegistry meters) {
    this.archiver = archiver;
    Gauge.builder(
            "cenotaph.archive.lag",
            () -> archiver == null ? Double.NaN : archiver.lag().toMillis() / 1000.0)
        .baseUnit("seconds")
        .description("How long ago this node's archive last had every command; NaN if it has none")
        .register(meters);
  }

  @Override
  public void accept(Routes routes) {
    routes.get(
        "/v1/archive", context -> Bodies.write(context, standing()), Role.OPERATOR, Role.AUDITOR);
  }

  private Standing standing() {
    return archiver == null
        ? new Standing(null, null, null)
        : new Standing(archiver.folder().toString(), archiver.lag().toMillis(), archiver.problem());
  }
}
