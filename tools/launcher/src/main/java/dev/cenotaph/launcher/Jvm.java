package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The command line of a node's JVM, sized for a machine that it shares with the other nodes. */
public final class Jvm {
  /** Names the class-data archive that {@code bin/cenotaph} makes for this class path. */
  public static final String ARCHIVE_PROPERTY = "cenotaph.classes";

  private static final String OPTIONS_VARIABLE = "CENOTAPH_NODE_OPTS";

  /** With native memory and the index of 40M tombstones, this keeps a process under 3 GiB. */
  private static final long MAX_HEAP_MIB = 1792;

  private static final long MIN_HEAP_MIB = 256;
  private static final long LEAST_YOUNG_MIB = 64;

  /** A busy node fills this in about a second, so its pauses touch under 1% of the writes. */
  private static final long WRITERS_YOUNG_MIB = 176;

  private static final long MAX_DEDICATED_HEAP_MIB = 8192;

  /** Classes, compiled code, threads and buffers. */
  private static final long OUTSIDE_HEAP_MIB = 256;

  private static final Pattern MAX_HEAP = Pattern.compile("-Xmx([0-9]{1,9})([mMgG])");

  /** The part of the heaps that goes to a node with one copy, which the two limits are for. */
  private static final int SHARES_OF_A_NODE = 4;

  /** With its threads and the index of 10M tombstones, this keeps a hub under 2 GB. */
  private static final int SHARES_OF_A_HUB = 3;

  /** The JVM and Netty size their thread pools by the cores that they see. */
  private static final int MAX_CORES_SEEN = 4;

  /** With more nodes a core than this, the optimising compiler starves the work itself. */
  private static final int CROWDED_NODES_PER_CORE = 4;

  /** With fewer cores a node than this, the JVMs' compilers compete with the work for minutes. */
  private static final int CORES_FOR_FULL_COMPILING = 4;

  /** Small compilation units, compiled once: a quarter of the optimising compiler's time. */
  private static final List<String> BRIEF_COMPILING =
      List.of(
          "-XX:MaxInlineLevel=6",
          "-XX:FreqInlineSize=80",
          "-XX:InlineSmallCode=800",
          "-XX:-DoEscapeAnalysis",
          "-XX:PerMethodTrapLimit=0",
          "-XX:PerBytecodeTrapLimit=0",
          "-XX:LoopOptsCount=5");

  /**
   * Code that runs once a round is optimised after 6 s of traffic. By default that takes 40 s, and
   * meanwhile it runs in a form that counts every branch.
   */
  private static final List<String> EARLY_COMPILING =
      List.of(
          "-XX:Tier4InvocationThreshold=750",
          "-XX:Tier4MinInvocationThreshold=90",
          "-XX:Tier4CompileThreshold=2250",
          "-XX:Tier3InvokeNotifyFreqLog=7");

  private static final int FIRST_JAVA_WITHOUT_SWEEPER = 20;
  private static final int FIRST_JAVA_TO_WARN_OF_UNSAFE = 24;

  /** Beyond this many, a node's copies only divide the same memory more finely. */
  private static final int MOST_FURTHER_COPIES = 32;

  private Jvm() {}

  /** Options later in the command win, so {@code extra} can override any of the defaults. */
  public static List<String> command(Layout layout, String node, List<String> extra) {
    return command(
        layout, node, Machine.shared(), System.getenv().getOrDefault(OPTIONS_VARIABLE, ""), extra);
  }

  /** For a node that logs to standard output, and may have a container to itself. */
  static List<String> foregroundCommand(Layout layout, String node) {
    return command(
        layout,
        node,
        Machine.ofForegroundNode(),
        System.getenv().getOrDefault(OPTIONS_VARIABLE, ""),
        List.of("-Dlogback.configurationFile=logback-foreground.xml"));
  }

  static List<String> command(
      Layout layout, String node, Machine machine, String operatorsOptions, List<String> extra) {
    List<String> chosen = Splitter.on(' ').omitEmptyStrings().splitToList(operatorsOptions);
    long heapMib =
        chosenHeapMib(chosen)
            .orElseGet(
                () ->
                    machine.dedicated()
                        ? dedicatedHeapMib(layout, node, machine.memoryMib())
                        : heapMib(layout, node, machine.memoryMib()));
    NodeFolder folder = layout.folder(node);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(sizing(layout, node, machine, heapMib));
    command.add("-XX:+ExitOnOutOfMemoryError");
    // Updates to the shared statistics file can stall a collection behind the disk's write-back.
    command.add("-XX:+PerfDisableSharedMem");
    command.add("-Djava.io.tmpdir=" + folder.temporary());
    // Native code that is found there need not be unpacked onto a volume that may be noexec.
    command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
    command.add("-Dlogback.configurationFile=logback-node.xml");
    if (Runtime.version().feature() >= FIRST_JAVA_TO_WARN_OF_UNSAFE) {
      command.add("--enable-native-access=ALL-UNNAMED");
      command.add("--sun-misc-unsafe-memory-access=allow");
    }
    command.addAll(classArchive());
    command.addAll(chosen);
    command.addAll(List.of("-cp", classPath()));
    command.addAll(extra);
    command.addAll(List.of(mainClass(layout.spec(node)), folder.config().toString()));
    return command;
  }

  /**
   * For a helper that does little, up to its main class. It unpacks native code into the folder.
   */
  static List<String> smallCommand(Path folder) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx64m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("-XX:+PerfDisableSharedMem", "-Djna.tmpdir=" + folder));
    if (Runtime.version().feature() >= FIRST_JAVA_TO_WARN_OF_UNSAFE) {
      command.add("--enable-native-access=ALL-UNNAMED");
    }
    command.addAll(List.of("-cp", classPath()));
    return command;
  }

  /** The archive may not be ready yet. A JVM that it does not fit goes without it, silently. */
  public static List<String> classArchive() {
    String archive = System.getProperty(ARCHIVE_PROPERTY);
    return archive == null || !Files.exists(Path.of(archive))
        ? List.of()
        : List.of("-XX:SharedArchiveFile=" + archive, "-Xlog:cds=off");
  }

  /**
   * The other sizes follow an operator's {@code -Xmx}, since a JVM with more at first cannot start.
   */
  private static OptionalLong chosenHeapMib(List<String> options) {
    return Streams.findLast(
        options.stream()
            .map(MAX_HEAP::matcher)
            .filter(Matcher::matches)
            .mapToLong(
                size ->
                    Long.parseLong(size.group(1))
                        << (size.group(2).equalsIgnoreCase("g") ? 10 : 0)));
  }

  private static List<String> sizing(Layout layout, String node, Machine machine, long heapMib) {
    List<String> sharing = machine.dedicated() ? List.of(node) : layout.nodes();
    int nodes = sharing.size();
    int cores = machine.cores();
    int seen = Math.min(cores, MAX_CORES_SEEN);
    int networkThreads = networkThreads(layout, node, sharing, cores);
    List<String> options =
        new ArrayList<>(
            List.of(
                "-Dio.grpc.netty.shaded.io.netty.leakDetection.level=disabled",
                "-Dorg.apache.ratis.thirdparty.io.netty.leakDetection.level=disabled",
                // Netty's events would load Java's flight recorder at every start.
                "-Dio.grpc.netty.shaded.io.netty.jfr.enabled=false",
                "-Dorg.apache.ratis.thirdparty.io.netty.jfr.enabled=false",
                "-Xmx" + heapMib + "m",
                // The fence index is in direct buffers, and grows for as long as the cluster lives.
                "-XX:MaxDirectMemorySize=" + machine.memoryMib() + "m",
                "-XX:ActiveProcessorCount=" + seen,
                // A hub rewrites a lake's files on all of them.
                "-Dcenotaph.cores=" + cores,
                "-Dio.grpc.netty.shaded.io.netty.eventLoopThreads=" + networkThreads,
                "-Dorg.apache.ratis.thirdparty.io.netty.eventLoopThreads=" + networkThreads,
                "-XX:+UseTransparentHugePages",
                "-XX:+UnlockDiagnosticVMOptions",
                // Otherwise all threads stop every second, until the last of them has had a core.
                "-XX:GuaranteedSafepointInterval=30000"));
    options.addAll(
        nodes > cores * CROWDED_NODES_PER_CORE
            ? List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms" + heapMib / 8 + "m")
            : shortPauses(heapMib, writesWaitFor(layout, node)));
    if (Runtime.version().feature() < FIRST_JAVA_WITHOUT_SWEEPER) {
      // Those collections copy all of the old generation's candidates in one long pause.
      options.add("-XX:-G1UsePreventiveGC");
      // The sweeper would otherwise walk all compiled code every second or two, for minutes.
      options.add("-XX:SweeperThreshold=20");
      if (!layout.spec(node).hub()) {
        // Looking for classes to unload takes 20 ms of each marking's pause, and finds none. Later
        // Javas have no sweeper, and need that step to free compiled code.
        options.add("-XX:-ClassUnloadingWithConcurrentMark");
      }
    }
    if (nodes * CORES_FOR_FULL_COMPILING > cores) {
      options.addAll(BRIEF_COMPILING);
      options.addAll(EARLY_COMPILING);
    }
    return options;
  }

  /** A third of the machine is left for native memory and the page cache. */
  static long heapMib(Layout layout, String node, long memoryMib) {
    long shares = shares(layout, node);
    long allShares = layout.nodes().stream().mapToLong(other -> shares(layout, other)).sum();
    return Longs.constrainToRange(
        memoryMib * 2 / 3 * shares / allShares,
        MIN_HEAP_MIB * shares / SHARES_OF_A_NODE,
        MAX_HEAP_MIB * shares / SHARES_OF_A_NODE);
  }

  /**
   * The kernel kills a process that passes its limit. So what the JVM itself needs comes off first,
   * and half of the rest is left for the engines' own memory and the page cache.
   */
  private static long dedicatedHeapMib(Layout layout, String node, long limitMib) {
    long leastMib = OUTSIDE_HEAP_MIB + 2 * MIN_HEAP_MIB * shares(layout, node) / SHARES_OF_A_NODE;
    checkArgument(
        limitMib >= leastMib,
        "%s needs a memory limit of at least %s MiB, and has %s MiB",
        node,
        leastMib,
        limitMib);
    return Math.min((limitMib - OUTSIDE_HEAP_MIB) / 2, MAX_DEDICATED_HEAP_MIB);
  }

  /** Each further copy brings its own buffers, and in some engines an index on the heap. */
  private static long shares(Layout layout, String node) {
    NodeSpec spec = layout.spec(node);
    if (spec.store() == null) {
      return SHARES_OF_A_NODE;
    }
    if (spec.hub()) {
      return SHARES_OF_A_HUB;
    }
    StoreSpec store = layout.cluster().map().store(spec.store());
    // A node that was added empty may come to hold as much as one of the first.
    int copies = store.shardsOn(spec.shard() % store.nodeCount()).size();
    int further = Math.min(copies - 1, MOST_FURTHER_COPIES);
    return SHARES_OF_A_NODE + (long) further * (indexesOnHeap(layout, node) ? 2 : 1);
  }

  /**
   * A request's objects die young and the rest live long, so a young generation that promotes at
   * once copies little. The heap starts small, and grows when long-lived objects fill half of it or
   * pauses become frequent. It never shrinks, because a page's first touch is slow. The
   * measurements are in journal/jvm-defaults.md.
   */
  private static List<String> shortPauses(long heapMib, boolean writesWait) {
    long mostYoungMib = Math.max(Math.min(heapMib / 5, LEAST_YOUNG_MIB), heapMib / 10);
    long leastYoungMib = Math.min(mostYoungMib, writesWait ? WRITERS_YOUNG_MIB : LEAST_YOUNG_MIB);
    return List.of(
        "-XX:+UseG1GC",
        "-Xms" + 2 * leastYoungMib + "m",
        "-XX:NewSize=" + leastYoungMib + "m",
        "-XX:MaxNewSize=" + mostYoungMib + "m",
        "-XX:MaxTenuringThreshold=1",
        "-XX:GCTimeRatio=4",
        "-XX:MinHeapFreeRatio=50",
        // At the default of 45, a heap that has just grown to half full is marked without end.
        "-XX:InitiatingHeapOccupancyPercent=60",
        "-XX:MaxHeapFreeRatio=100",
        "-XX:MaxGCPauseMillis=10",
        "-XX:G1HeapRegionSize=4m",
        "-XX:G1MixedGCCountTarget=32",
        "-XX:-UseDynamicNumberOfCompilerThreads");
  }

  /**
   * A busy thread handles many messages each time it wakes, so there are few. The clients'
   * connections are the stores', so a store leaves no share for the authority.
   */
  private static int networkThreads(Layout layout, String node, List<String> nodes, int cores) {
    long sharing =
        layout.spec(node).store() == null
            ? nodes.size()
            : nodes.stream().filter(other -> layout.spec(other).store() != null).count();
    return Ints.constrainToRange((int) (cores / sharing / 2), 1, MAX_CORES_SEEN);
  }

  private static boolean writesWaitFor(Layout layout, String node) {
    NodeSpec spec = layout.spec(node);
    return spec.store() == null
        || (!spec.hub() && layout.cluster().map().store(spec.store()).primary() == null);
  }

  private static boolean indexesOnHeap(Layout layout, String node) {
    String store = layout.spec(node).store();
    return store != null
        && !layout.spec(node).hub()
        && Set.of(StoreKind.SEARCH, StoreKind.APPEND_LOG)
            .contains(layout.cluster().map().store(store).kind());
  }

  private static String mainClass(NodeSpec node) {
    if (node.hub()) {
      return "dev.cenotaph.hub.HubMain";
    }
    return node.store() == null
        ? "dev.cenotaph.authority.AuthorityMain"
        : "dev.cenotaph.store.StoreMain";
  }

  private static String classPath() {
    return Splitter.on(File.pathSeparator)
        .splitToStream(System.getProperty("java.class.path"))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
