package dev.cenotaph.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.cenotaph.core.Io;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import java.io.StringReader;
import java.util.Properties;

/**
 * Gives a meter that is registered with no description its line of {@code metric-help.properties}.
 */
final class MetricHelp implements MeterFilter {
  private final Properties help = new Properties();

  MetricHelp() {
    Io.run(
        () ->
            help.load(
                new StringReader(
                    Resources.toString(
                        Resources.getResource(MetricHelp.class, "/metric-help.properties"),
                        UTF_8))));
  }

  @Override
  public Meter.Id map(Meter.Id id) {
    return id.getDescription() != null
        ? id
        : new Meter.Id(
            id.getName(),
            Tags.of(id.getTags()),
            id.getBaseUnit(),
            help.getProperty(id.getName()),
            id.getType());
  }
}
