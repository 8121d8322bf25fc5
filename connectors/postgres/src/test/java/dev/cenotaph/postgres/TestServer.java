package dev.cenotaph.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import dev.cenotaph.core.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** A throw-away PostgreSQL server on loopback, with the database {@code bank}. */
public final class TestServer implements AutoCloseable {
  static final String ABSENT = "PostgreSQL is not installed (apt-get install postgresql)";

  private static final Path VERSIONS = Path.of("/usr/lib/postgresql");
  private static final boolean ROOT = System.getProperty("user.name").equals("root");

  private final Path programs;
  private final Path folder;
  private final int port;

  private TestServer(Path programs) throws IOException {
    this.programs = programs;
    // The server's user may not be allowed into this JVM's own temporary folder.
    folder = Files.createTempDirectory(Path.of("/tmp"), "postgres");
    port = TestPorts.reserve();
    if (ROOT) {
      Files.setOwner(
          folder,
          folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
    }
  }

  /** Skips the calling tests, and says why, if PostgreSQL is not installed. */
  public static TestServer start(String... settings) throws Exception {
    Optional<Path> programs = programs();
    if (programs.isEmpty()) {
      return abort(ABSENT);
    }
    TestServer server = new TestServer(programs.get());
    server.run(
        "initdb",
        "-D",
        "data",
        "-U",
        "postgres",
        "-E",
        "UTF8",
        "--locale=C",
        "-N",
        "--wal-segsize=1");
    server.configure(
        "listen_addresses = '127.0.0.1'\nunix_socket_directories = ''\nshared_buffers = 32MB\n"
            + "wal_level = logical\nmax_replication_slots = 30\nmin_wal_size = 4MB\nmax_prepared_transactions = 2\nport = "
            + server.port);
    server.configure(String.join("\n", settings));
    // As on a stock server, the fence's own link needs its password.
    Files.writeString(
        server.data().resolve("pg_hba.conf"),
        """
        host replication postgres 127.0.0.1/32 trust
        host all postgres,app,loader 127.0.0.1/32 trust
        host all all 127.0.0.1/32 scram-sha-256
        """);
    server.boot();
    server.run("createuser", "app");
    server.run("createuser", "loader");
    server.newDatabase();
    server.sql("ALTER ROLE loader BYPASSRLS");
    return server;
  }

  /** Debian's newest server, unless {@code -Dpostgres.bin} names another's folder of programs. */
  static Optional<Path> programs() throws IOException {
    String chosen = System.getProperty("postgres.bin");
    if (chosen != null) {
      return Optional.of(Path.of(chosen));
    }
    if (!Files.isDirectory(VERSIONS)) {
      return Optional.empty();
    }
    try (Stream<Path> versions = Files.list(VERSIONS)) {
      return versions
          .map(version -> version.resolve("bin"))
          .filter(bin -> Files.exists(bin.resolve("initdb")))
          .max(Comparator.naturalOrder());
    }
  }

  public Path data() {
    return folder.resolve("data");
  }

  public String url(String role) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/bank?user=" + role;
  }

  public Connection connect(String role) throws SQLException {
    return DriverManager.getConnection(url(role));
  }

  /** Runs statements as the superuser, and returns what {@link #sql(Connection, String)} does. */
  public List<String> sql(String statements) throws SQLException {
    try (Connection connection = connect("postgres")) {
      return sql(connection, statements);
    }
  }

  /** The first column of the first statement's result, if it has one. */
  public static List<String> sql(Connection connection, String statements) throws SQLException {
    List<String> column = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      if (statement.execute(statements)) {
        try (ResultSet rows = statement.getResultSet()) {
          while (rows.next()) {
            column.add(rows.getString(1));
          }
        }
      }
    }
    return column;
  }

  /** Creates the subscription s, to a new publication p of what is named, as after {@code FOR}. */
  public void subscribeTo(TestServer publisher, String published) throws SQLException {
    publisher.sql("CREATE PUBLICATION p FOR " + published);
    boolean canChoose =
        sql("SELECT current_setting('server_version_num')::int >= 160000").contains("t");
    sql(
        "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p%s"
            .formatted(
                publisher.url("postgres").substring("jdbc:".length()),
                canChoose ? " WITH (run_as_owner = true)" : ""));
  }

  public void newDatabase() throws IOException {
    run("dropdb", "--force", "--if-exists", "bank");
    run("createdb", "bank");
  }

  public void boot() throws IOException {
    try {
      run("pg_ctl", "-D", "data", "-l", "log", "start");
    } catch (IOException e) {
      throw new IOException(
          "The server did not start: " + Files.readString(folder.resolve("log")), e);
    }
  }

  /** Stops it with no checkpoint, so that it must recover as after a crash. */
  public void kill() throws IOException {
    run("pg_ctl", "-D", "data", "-m", "immediate", "stop");
  }

  public void stop() throws IOException {
    run("pg_ctl", "-D", "data", "-m", "fast", "stop");
  }

  public void dump(String... options) throws IOException {
    run(
        "pg_dump",
        Stream.concat(Stream.of(options), Stream.of("-Fc", "-f", "dump", "bank"))
            .toArray(String[]::new));
  }

  public void restoreDump() throws IOException {
    newDatabase();
    restoreIntoDatabase();
  }

  public void restoreDumpWith(String option) throws IOException {
    newDatabase();
    run("pg_restore", "--single-transaction", option, "-d", "bank", "dump");
  }

  public void dumpTable(String name) throws IOException {
    run("pg_dump", "-Fc", "-t", name, "-f", "dump", "bank");
  }

  public void restoreIntoDatabase() throws IOException {
    run("pg_restore", "--single-transaction", "-d", "bank", "dump");
  }

  /** Leaves out the indexes, triggers and policies, which a partition gets from its parent. */
  public void restorePartition() throws IOException {
    run("pg_restore", "-1", "--section=pre-data", "--section=data", "-d", "bank", "dump");
  }

  /** Replaces the database with a plain dump that is a gzipped resource. */
  public void load(String resource) throws IOException {
    newDatabase();
    try (var dump =
        new GZIPInputStream(Resources.getResource(TestServer.class, resource).openStream())) {
      Files.copy(dump, folder.resolve("dump.sql"), StandardCopyOption.REPLACE_EXISTING);
    }
    run("psql", "-q1", "-v", "ON_ERROR_STOP=1", "-f", "dump.sql", "bank");
  }

  /** Leaves every connection open. */
  public void restoreDumpInPlace() throws IOException {
    run("pg_restore", "--single-transaction", "--clean", "--if-exists", "-d", "bank", "dump");
  }

  /** Replaces one table, which loses its policies and triggers. */
  public void restoreTable(String name) throws IOException {
    run("pg_restore", "--single-transaction", "--clean", "-t", name, "-d", "bank", "dump");
  }

  /** Loads the rows and sequences of some schemas into tables that are already there. */
  public void restoreDataOf(String... schemas) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("-1", "--data-only", "-d", "bank", "dump"));
    Stream.of(schemas).forEach(schema -> arguments.add("--schema=" + schema));
    run("pg_restore", arguments.toArray(String[]::new));
  }

  public void baseBackup() throws IOException {
    run("pg_basebackup", "-D", "base", "--checkpoint=fast", "--no-sync");
  }

  /** Stops the server for a copy of its files, which is put back as a base backup is. */
  public void coldCopy() throws IOException {
    stop();
    run("/bin/cp", "-a", "data", "base");
    boot();
  }

  /** Restarts the server with a time of day that {@link #offsetClock} moves, or skips the test. */
  public void useFalseClock() throws IOException {
    Optional<Path> library;
    try (Stream<Path> folders = Files.list(Path.of("/usr/lib"))) {
      library =
          folders
              .map(each -> each.resolve("faketime/libfaketime.so.1"))
              .filter(Files::exists)
              .findAny();
    }
    assumeTrue(library.isPresent(), "libfaketime is not installed (apt-get install libfaketime)");
    stop();
    offsetClock(Duration.ZERO);
    run(
        "/usr/bin/env",
        "LD_PRELOAD=" + library.get(),
        "FAKETIME_TIMESTAMP_FILE=" + folder.resolve("clock"),
        "FAKETIME_NO_CACHE=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        programs.resolve("pg_ctl").toString(),
        "-D",
        "data",
        "-l",
        "log",
        "start");
  }

  /** Sets how far the false clock is ahead of the true one, in whole seconds. */
  public void offsetClock(Duration ahead) throws IOException {
    Path draft =
        Files.writeString(
            folder.resolve("clock.new"), (ahead.isNegative() ? "" : "+") + ahead.toSeconds());
    Files.move(draft, folder.resolve("clock"), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Kills the server, and starts the base backup in its place, as a primary or as a standby. */
  public void restoreBaseBackup(boolean asStandby) throws IOException {
    kill();
    MoreFiles.deleteRecursively(data(), RecursiveDeleteOption.ALLOW_INSECURE);
    Files.move(folder.resolve("base"), data());
    if (asStandby) {
      Files.createFile(data().resolve("standby.signal"));
    }
    boot();
  }

  /** Starts another server, which streams from this one. */
  public TestServer newStandby() throws IOException {
    // A checkpoint, such as the next standby's, would remove the WAL that this one has yet to
    // fetch.
    configure("wal_keep_size = 64MB");
    run("pg_ctl", "-D", "data", "reload");
    TestServer standby = new TestServer(programs);
    run("pg_basebackup", "-D", standby.data().toString(), "-R", "--checkpoint=fast", "--no-sync");
    // Only a checkpoint moves the point from which it would recover.
    standby.configure("bgwriter_lru_maxpages = 0\nport = " + standby.port);
    standby.boot();
    return standby;
  }

  public void promote() throws IOException {
    run("pg_ctl", "-D", "data", "promote");
  }

  private void configure(String lines) throws IOException {
    Files.writeString(data().resolve("postgresql.conf"), lines + "\n", StandardOpenOption.APPEND);
  }

  private void run(String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (ROOT) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"));
    }
    command.add(programs.resolve(program).toString());
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
    builder.environment().keySet().retainAll(List.of("PATH"));
    builder.environment().put("PGHOST", "127.0.0.1");
    builder.environment().put("PGPORT", Integer.toString(port));
    builder.environment().put("PGUSER", "postgres");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(program + " failed: " + output);
    }
  }

  @Override
  public void close() throws IOException {
    if (Files.exists(data().resolve("postmaster.pid"))) {
      kill();
    }
    // Surefire keeps what a test class prints.
    if (Files.exists(folder.resolve("log"))) {
      System.out.println("The log of PostgreSQL on port " + port + ":");
      Files.copy(folder.resolve("log"), System.out);
    }
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
