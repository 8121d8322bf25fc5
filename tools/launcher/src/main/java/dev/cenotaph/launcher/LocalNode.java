package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.Trust;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.members.RemovalFile;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/** One node's process on this machine. It is found by its pid file, whoever started it. */
public final class LocalNode {
  private static final Duration EXIT_POLL = Duration.ofMillis(10);
  private static final int PROBE_TIMEOUT_MS = 2000;

  /** A process prints little, but one that is restarted for ever adds up. */
  private static final int MAX_OUTPUT_BYTES = 1 << 20;

  private static final int LAST_WORDS_BYTES = 3000;

  private final Layout layout;
  private final String name;
  private final NodeFolder folder;
  private final Supplier<List<String>> command;
  private final Supplier<SSLSocketFactory> tls;
  private volatile long outputStart;

  LocalNode(Layout layout, String name, Supplier<List<String>> command) {
    this.layout = layout;
    this.name = name;
    this.command = command;
    folder = layout.folder(name);
    tls =
        Suppliers.memoize(
            () -> Trust.only(Objects.requireNonNull(layout.cluster().caPem())).getSocketFactory());
  }

  public String name() {
    return name;
  }

  public NodeFolder folder() {
    return folder;
  }

  /** Starts the process in the background, and returns false if it was running already. */
  public synchronized boolean start() throws IOException {
    try (FileChannel turn = FileChannel.open(folder.startLock(), CREATE, WRITE)) {
      turn.lock();
      if (isRunning()) {
        return false;
      }
      layout.addSealKey(name);
      clearTemporaryFiles();
      if (folder.output().toFile().length() > MAX_OUTPUT_BYTES) {
        DurableFiles.rename(folder.output(), Path.of(folder.output() + ".1"));
      }
      outputStart = folder.output().toFile().length();
      ProcessBuilder builder =
          new ProcessBuilder(command.get())
              .directory(folder.path().toFile())
              .redirectInput(new File("/dev/null"))
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(folder.output().toFile()));
      builder.environment().putAll(environment());
      Process process = builder.start();
      try {
        writePid(process.pid());
      } catch (IOException e) {
        process.destroyForcibly();
        throw e;
      }
      return true;
    }
  }

  /**
   * Prepares the node to run in the foreground, and gives the command for that. The process with
   * this id must become that command, in the node's folder.
   */
  public synchronized List<String> foregroundCommand(long pid) throws IOException {
    try (FileChannel turn = FileChannel.open(folder.startLock(), CREATE, WRITE)) {
      turn.lock();
      checkArgument(!isRunning(), "%s is already running", name);
      List<String> words = new ArrayList<>(List.of("env"));
      environment().forEach((variable, value) -> words.add(variable + "=" + value));
      words.addAll(Jvm.foregroundCommand(layout, name));
      layout.addSealKey(name);
      clearTemporaryFiles();
      writePid(pid);
      return words;
    }
  }

  /** By default glibc keeps up to eight arenas a core, each holding on to freed memory. */
  private static Map<String, String> environment() {
    return Maps.transformEntries(
        Map.of("MALLOC_ARENA_MAX", "4", "GLIBC_TUNABLES", "glibc.malloc.hugetlb=1"),
        System.getenv()::getOrDefault);
  }

  private void clearTemporaryFiles() throws IOException {
    MoreFiles.deleteDirectoryContents(
        Files.createDirectories(folder.temporary()), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private void writePid(long pid) throws IOException {
    DurableFiles.replace(folder.pidFile(), (pid + "\n").getBytes(US_ASCII));
  }

  /** The process's id, unless it has ended or the id has since gone to another process. */
  public OptionalLong pid() {
    return pidIn(folder);
  }

  static OptionalLong pidIn(NodeFolder folder) {
    Long pid = Longs.tryParse(Io.call(() -> readPidFile(folder)).strip());
    return pid != null && Proc.runsWith(pid, folder.config().toString())
        ? OptionalLong.of(pid)
        : OptionalLong.empty();
  }

  private static String readPidFile(NodeFolder folder) throws IOException {
    try {
      return Files.readString(folder.pidFile());
    } catch (NoSuchFileException e) {
      return "";
    }
  }

  /** Whether the process exists; a paused one does. */
  public boolean isRunning() {
    return pid().isPresent();
  }

  /**
   * Whether {@code /readyz} answers 200, from this cluster and not from another process on the
   * port.
   */
  public boolean isReady() {
    try (InputStream body = probe("/readyz").getInputStream()) {
      return new String(body.readAllBytes(), UTF_8).contains(layout.cluster().clusterId());
    } catch (IOException notYet) {
      return false;
    }
  }

  /** Whether it has started up far enough to answer, if only that it waits for other nodes. */
  boolean isListening() {
    try {
      return probe("/readyz").getResponseCode() > 0;
    } catch (IOException notYet) {
      return false;
    }
  }

  /** Whether this is an authority node that has heard of its own removal, and so never serves. */
  public boolean isRemoved() {
    Path note = RemovalFile.beside(folder().config());
    return new Membership(RemovalFile.read(note, layout.cluster().clusterId())).removed(name);
  }

  /** Whether a store node says that it has seen history which the authority lacks. */
  boolean isDiverged() {
    return whyNotReady().endsWith(": diverged");
  }

  /** What the node says, if it waits for an authority node whose release it cannot work with. */
  Optional<String> releaseMismatch() {
    return Optional.of(whyNotReady()).filter(why -> why.contains(": mixed releases: "));
  }

  private String whyNotReady() {
    try {
      HttpURLConnection ready = probe("/readyz");
      try (InputStream body = ready.getResponseCode() == 503 ? ready.getErrorStream() : null) {
        return body == null ? "" : Json.MAPPER.readTree(body).path("detail").asText();
      }
    } catch (IOException unknown) {
      return "";
    }
  }

  /** The node's metrics as Prometheus reads them, or nothing if it does not answer. */
  public Optional<String> metrics() {
    try {
      HttpURLConnection call = probe("/metrics");
      call.setRequestProperty("Authorization", "Bearer " + layout.cluster().tokens().operator());
      try (InputStream body = call.getInputStream()) {
        return Optional.of(new String(body.readAllBytes(), UTF_8));
      }
    } catch (IOException down) {
      return Optional.empty();
    }
  }

  private HttpURLConnection probe(String path) throws IOException {
    URI url = URI.create(layout.spec(name).http() + path);
    HttpURLConnection probe = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    if (probe instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(tls.get());
    }
    // An error body is never read, so a connection that was kept alive would leak at each poll.
    probe.setRequestProperty("Connection", "close");
    probe.setConnectTimeout(PROBE_TIMEOUT_MS);
    probe.setReadTimeout(PROBE_TIMEOUT_MS);
    return probe;
  }

  /** Sends SIGKILL, and returns once the process has let go of its files and ports. */
  public void kill() {
    sendKill();
    while (isRunning()) {
      Uninterruptibles.sleepUninterruptibly(EXIT_POLL);
    }
    Io.run(() -> Files.deleteIfExists(folder.pidFile()));
  }

  /** Kills them all before it waits for any, since a process can take a while to end. */
  static void killAll(List<LocalNode> nodes) {
    nodes.forEach(LocalNode::sendKill);
    nodes.forEach(LocalNode::kill);
  }

  private void sendKill() {
    pid().ifPresent(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
  }

  public void pause() {
    signal("STOP");
  }

  public void resume() {
    signal("CONT");
  }

  void askToStop() {
    signal("TERM");
    resume();
  }

  private void signal(String signal) {
    pid()
        .ifPresent(
            pid ->
                Io.call(
                        () ->
                            new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + pid)
                                .redirectError(Redirect.DISCARD)
                                .start())
                    .onExit()
                    .join());
  }

  /** The end of what the process has printed since it was started, or else the end of its log. */
  public String lastWords() throws IOException {
    String printed = tail(folder.output(), outputStart);
    return printed.isEmpty() ? tail(folder.messages(), 0) : printed;
  }

  private static String tail(Path file, long start) throws IOException {
    if (!Files.exists(file)) {
      return "";
    }
    long from = Math.max(start, Files.size(file) - LAST_WORDS_BYTES);
    return MoreFiles.asByteSource(file)
        .slice(from, LAST_WORDS_BYTES)
        .asCharSource(UTF_8)
        .read()
        .strip();
  }
}
