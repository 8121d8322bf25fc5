package dev.cenotaph.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariDataSource;
import dev.cenotaph.core.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A real database server, which starts at its first use and ends with the JVM. PostgreSQL and
 * MariaDB are Debian's, and MySQL's {@code mysqld} must be on the PATH.
 */
@SuppressWarnings("ImmutableEnumChecker")
enum Server {
  POSTGRESQL("postgresql", "postgres"),
  MYSQL("mysql", "mysql"),
  MARIADB("mariadb", "");

  /** Whether it syncs its commits. Set it before the first use. */
  boolean durable;

  private final String scheme;
  private final String firstDatabase;
  private Path folder;
  private Process process;
  private int port;
  private int databases;

  Server(String scheme, String firstDatabase) {
    this.scheme = scheme;
    this.firstDatabase = firstDatabase;
  }

  synchronized HikariDataSource newDatabase(int connections) throws Exception {
    if (process == null) {
      create();
    }
    String name = "shop" + ++databases;
    try (Connection admin = DriverManager.getConnection(url(firstDatabase))) {
      Database.update(admin, "CREATE DATABASE " + name);
    }
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(url(name));
    pool.setMaximumPoolSize(connections);
    pool.setMinimumIdle(0);
    return pool;
  }

  synchronized void restart() throws Exception {
    stop();
    start();
  }

  private String url(String database) {
    return "jdbc:"
        + scheme
        + "://127.0.0.1:"
        + port
        + "/"
        + database
        + "?user=root&sslMode="
        + (this == MYSQL ? "DISABLED" : "disable");
  }

  private void create() throws Exception {
    folder = Files.createTempDirectory("cenotaph-" + scheme);
    port = TestPorts.reserve();
    Runtime.getRuntime().addShutdownHook(new Thread(this::destroy));
    if (isRoot()) {
      run(List.of("chown", "nobody", folder.toString()));
    }
    switch (this) {
      case POSTGRESQL ->
          run(unprivileged(postgres("initdb"), "-D", "data", "-U", "root", "-E", "UTF8", "-N"));
      case MYSQL -> run(unprivileged("mysqld", "--no-defaults", data(), "--initialize-insecure"));
      case MARIADB -> run(unprivileged("mkdir", "data"));
    }
    start();
  }

  private void start() throws Exception {
    List<String> command =
        switch (this) {
          case POSTGRESQL ->
              unprivileged(
                  postgres("postgres"),
                  "-D",
                  "data",
                  "-k",
                  "",
                  "-p",
                  "" + port,
                  "--fsync=" + durable);
          case MYSQL -> mysql("mysqld", "--mysqlx=OFF");
          case MARIADB -> mysql("/usr/sbin/mariadbd", "--skip-grant-tables");
        };
    process = begin(command);
    await()
        .atMost(Duration.ofMinutes(2))
        .failFast("It stopped. See " + folder.resolve("log"), () -> !process.isAlive())
        .ignoreExceptions()
        .untilAsserted(() -> DriverManager.getConnection(url(firstDatabase)).close());
  }

  private List<String> mysql(String program, String own) {
    return unprivileged(
        program,
        "--no-defaults",
        data(),
        "--port=" + port,
        "--socket=" + folder.resolve("socket"),
        "--bind-address=127.0.0.1",
        "--skip-log-bin",
        "--innodb-flush-log-at-trx-commit=" + (durable ? 1 : 0),
        own);
  }

  private String data() {
    return "--datadir=" + folder.resolve("data");
  }

  private static String postgres(String program) throws IOException {
    try (Stream<Path> versions = Files.list(Path.of("/usr/lib/postgresql"))) {
      return versions.max(Comparator.naturalOrder()).orElseThrow() + "/bin/" + program;
    }
  }

  /** PostgreSQL waits for its clients after SIGTERM, and not after SIGINT. */
  private void stop() throws Exception {
    run(List.of("sh", "-c", "kill " + (this == POSTGRESQL ? "-INT " : "") + process.pid()));
    process.waitFor();
  }

  private void destroy() {
    try {
      if (process != null && process.isAlive()) {
        stop();
      }
      run(List.of("rm", "-rf", folder.toString()));
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  /** Database servers refuse to run as root. */
  private static List<String> unprivileged(String... command) {
    return Stream.concat(
            isRoot()
                ? Stream.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups")
                : Stream.empty(),
            Stream.of(command))
        .toList();
  }

  private static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }

  private void run(List<String> command) throws Exception {
    assertThat(begin(command).waitFor()).as("%s. See %s/log", command, folder).isZero();
  }

  private Process begin(List<String> command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command).directory(folder.toFile());
    builder.environment().put("TMPDIR", folder.toString());
    return builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
        .start();
  }
}
