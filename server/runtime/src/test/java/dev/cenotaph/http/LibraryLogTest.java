package dev.cenotaph.http;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.core.joran.spi.JoranException;
import com.google.common.io.Resources;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LibraryLogTest {
  @ParameterizedTest
  @CsvSource({"TRACE, INFO", "DEBUG, INFO", "debug, INFO", "INFO, INFO", "WARN, WARN"})
  void noSettingLetsALibraryPrintRequests(String setting, String level) throws JoranException {
    LoggerContext logs = new LoggerContext();
    logs.putProperty("CENOTAPH_LIBRARY_LOG", setting);
    JoranConfigurator configurator = new JoranConfigurator();
    configurator.setContext(logs);
    configurator.doConfigure(Resources.getResource("logback.xml"));

    for (String library : new String[] {"org.eclipse.jetty", "org.apache.ratis.grpc"}) {
      assertThat(logs.getLogger(library).getEffectiveLevel()).isEqualTo(Level.valueOf(level));
    }
    assertThat(logs.getLogger("org.apache.iceberg").getEffectiveLevel()).isEqualTo(Level.ERROR);
  }
}
