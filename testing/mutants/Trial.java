import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import java.util.concurrent.ExecutorService;
import java.lang.reflect.Field;
import static org.junit.platform.launcher.MethodFilter.includeMethodNamePatterns;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/**
 * A JVM that runs one check after another for {@link Judge}. The libraries stay loaded and
 * compiled, and each check loads Cenotaph's classes afresh.
 *
 * <p>A line of input has a folder of mutated classes, which may be empty, and the words of a check.
 * The answer is a line with {@link #ANSWER}, whether this JVM can be used again, and the outcome.
 */
final class Trial {
  static final String ANSWER = "trial ended: ";

  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final Pattern BROKEN = Pattern.compile("^Seed (\\d+) broke ([A-Z_]+):");

  /** Pools that last as long as a JVM, and have no work once their users have gone. */
  private static final Pattern IDLE_THREADS =
      Pattern.compile(
          "ForkJoinPool.commonPool.*|process reaper.*|CompletableFutureDelayScheduler"
              + "|Cleaner-\\d+|grpc-(default|shared|timer).*|globalEventExecutor.*|PostgreSQL-JDBC.*"
              + "|HttpClient-.*|(accept|frames|grpc|log|pulse)-\\d+-\\d+");

  /** Each check may leave such a pool behind, and its classes with it. */
  private static final int MOST_CHECKS = 25;

  public static void main(String[] args) throws Exception {
    PrintStream answers = System.out;
    System.setOut(System.err);
    var orders = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    try {
      int checks = 0;
      for (String order = orders.readLine(); order != null; order = orders.readLine()) {
        Set<Thread> before = Thread.getAllStackTraces().keySet();
        String outcome = run(order.split("\t"));
        boolean clean = ++checks < MOST_CHECKS && leftNothingRunning(before);
        answers.println(ANSWER + (clean ? "clean " : "spent ") + outcome);
      }
    } catch (Exception | Error e) {
      e.printStackTrace();
    }
    System.exit(0);
  }

  private static String run(String[] words) throws Exception {
    Properties properties = (Properties) System.getProperties().clone();
    // The processes that a test starts must have the mutant too.
    System.setProperty("java.class.path", words[0] + File.pathSeparator + CLASS_PATH);
    ClassLoader loader = new FreshClasses();
    Thread.currentThread().setContextClassLoader(loader);
    try {
      return words[1].equals("test")
          ? test(loader.loadClass(words[2]), words[3])
          : simulate(loader, words[1], Long.parseLong(words[2]), Long.parseLong(words[3]));
    } finally {
      System.setProperties(properties);
      Thread.interrupted();
      stopTimers(loader);
    }
  }

  /** A loop that a check has left open must not wake during a later one. */
  private static void stopTimers(ClassLoader loader) throws ReflectiveOperationException {
    Field alarms = loader.loadClass("dev.cenotaph.core.ThreadLoop").getDeclaredField("ALARMS");
    alarms.setAccessible(true);
    ((ExecutorService) alarms.get(null)).shutdownNow();
  }

  private static String test(Class<?> type, String method) {
    var listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(selectClass(type))
                .filters(includeMethodNamePatterns(".*#" + method))
                .build(),
            listener);
    var summary = listener.getSummary();
    summary.printFailuresTo(new PrintWriter(System.err, true), 12);
    if (summary.getTestsFailedCount() > 0) {
      return "failed";
    }
    boolean passed = summary.getTotalFailureCount() == 0 && summary.getTestsSucceededCount() > 0;
    return passed ? "passed" : "unfinished";
  }

  private static String simulate(ClassLoader loader, String kind, long firstSeed, long count)
      throws ReflectiveOperationException {
    Method search =
        loader
            .loadClass("dev.cenotaph.simulation.Simulate")
            .getMethod("firstFailure", boolean.class, long.class, long.class);
    Optional<?> failure =
        (Optional<?>) search.invoke(null, kind.equals("copies"), firstSeed, count);
    if (failure.isEmpty()) {
      return "passed";
    }
    System.err.println(failure.get());
    Matcher broken = BROKEN.matcher(failure.get().toString());
    return broken.find() ? "broke " + broken.group(1) + " " + broken.group(2) : "unfinished";
  }

  /** A pool's thread that waits for a task, and ends if none comes, counts too. */
  private static boolean isIdle(Thread thread) {
    String stack = Arrays.toString(thread.getStackTrace());
    return IDLE_THREADS.matcher(thread.getName()).matches()
        || (stack.contains("SynchronousQueue.poll") && stack.contains("ThreadPoolExecutor.getTask"));
  }

  /** Whatever a check leaves running could fail or halt a later one. */
  private static boolean leftNothingRunning(Set<Thread> before) throws InterruptedException {
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (!before.contains(thread) && !isIdle(thread)) {
        thread.join(200);
        if (thread.isAlive()) {
          System.err.println("The check left a thread running: " + thread.getName());
          return false;
        }
      }
    }
    return ProcessHandle.current().children().findAny().isEmpty();
  }

  /** Defines Cenotaph's own classes again, and prefers a mutant's. Generated code stays loaded. */
  private static final class FreshClasses extends URLClassLoader {
    /** Ratis finds some of our classes by name, through the loader that it met first. */
    private static final Pattern FRESH =
        Pattern.compile(
            "dev\\.cenotaph|com\\.example|org\\.apache\\.ratis\\.(?!thirdparty|proto\\.)");

    static {
      registerAsParallelCapable();
    }

    FreshClasses() throws IOException {
      super(urls());
    }

    private static URL[] urls() throws IOException {
      List<URL> urls = new ArrayList<>();
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
        if (!entry.matches(".*messages(/target/.*|-[^/]*\\.jar)")) {
          urls.add(Path.of(entry).toUri().toURL());
        }
      }
      return urls.toArray(URL[]::new);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (!FRESH.matcher(name).lookingAt()) {
        return super.loadClass(name, resolve);
      }
      synchronized (getClassLoadingLock(name)) {
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
          return loaded;
        }
        boolean here = findResource(name.replace('.', '/') + ".class") != null;
        return here ? findClass(name) : super.loadClass(name, resolve);
      }
    }

    @Override
    public URL getResource(String name) {
      URL own = findResource(name);
      return own != null ? own : super.getResource(name);
    }

    /** The parent lists the same files. */
    @Override
    public Enumeration<URL> findResources(String name) {
      return Collections.emptyEnumeration();
    }
  }
}
