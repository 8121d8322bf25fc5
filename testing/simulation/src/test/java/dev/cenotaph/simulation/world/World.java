package dev.cenotaph.simulation.world;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.FormatMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Simulated time, and the one source of chance. Everything in a run happens on one thread. */
public final class World {
  private record Event(long at, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }

  private final SplittableRandom random;
  private final Consumer<String> tracer;
  private final Network network = new Network(this);
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Runnable> invariants = new ArrayList<>();
  private final Multiset<String> counts = HashMultiset.create();
  private Weather weather = Weather.CALM;
  private Violation violation;
  private SimLoop running;
  private int waits;
  private long now;
  private long lastId;
  private long steps;
  private long digest;

  /** {@code tracer} gets a line for each thing of note, unless it is null. */
  public World(long seed, Consumer<String> tracer) {
    random = new SplittableRandom(seed);
    this.tracer = tracer;
  }

  public Network network() {
    return network;
  }

  public Weather weather() {
    return weather;
  }

  public void setWeather(Weather next) {
    weather = next;
    note("weather", next);
  }

  /** True time in nanoseconds, which only the simulation itself can see. */
  public long now() {
    return now;
  }

  public long nextId() {
    return ++lastId;
  }

  public RandomGenerator random() {
    return random;
  }

  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** A time in which each order of magnitude between the bounds is equally likely. */
  public Duration between(double leastMs, double mostMs) {
    double ms = leastMs * StrictMath.pow(mostMs / leastMs, random.nextDouble());
    return Duration.ofNanos((long) (ms * 1e6));
  }

  public void after(Duration delay, Runnable action) {
    at(now + delay.toNanos(), action);
  }

  void at(long time, Runnable action) {
    events.add(new Event(time, nextId(), action));
  }

  /** Adds a check to run after every event. */
  public void always(Runnable invariant) {
    invariants.add(invariant);
  }

  public void pass(Duration time) {
    runUntil(() -> false, time);
  }

  /** Runs events until the goal is met, and says whether that was within the limit. */
  public boolean runUntil(BooleanSupplier goal, Duration limit) {
    long end = now + limit.toNanos();
    while (violation == null && !goal.getAsBoolean()) {
      if (!stepUntil(end)) {
        return false;
      }
    }
    throwIfBroken();
    return true;
  }

  /**
   * Runs the world on from inside a task. Waits end in the reverse of the order that they began.
   */
  void waitInTask(Duration time) {
    SimLoop waiting = running;
    running = null;
    waits++;
    long end = now + time.toNanos();
    boolean more = true;
    while (more && violation == null) {
      more = stepUntil(end);
    }
    waits--;
    running = waiting;
  }

  /** Whether any task is waiting, which a wait that began now would hold up. */
  public boolean anyTaskWaits() {
    return waits > 0;
  }

  /** The loop whose task is running, or null. */
  public SimLoop running() {
    return running;
  }

  void setRunning(SimLoop loop) {
    running = loop;
  }

  private boolean stepUntil(long end) {
    if (events.isEmpty() || events.peek().at > end) {
      now = Math.max(now, end);
      return false;
    }
    Event event = events.remove();
    now = event.at;
    steps++;
    digest = digest * 31 + (event.at ^ event.order);
    event.action.run();
    invariants.forEach(Runnable::run);
    return true;
  }

  public void throwIfBroken() {
    if (violation != null) {
      throw violation;
    }
  }

  /** Ends the run after this event. It does not throw, because a future would swallow that. */
  @FormatMethod
  public void require(boolean holds, Promise promise, String format, Object... details) {
    if (!holds) {
      fail(promise, String.format(format, details), null);
    }
  }

  void fail(Promise promise, String detail, Throwable cause) {
    if (violation == null) {
      violation = new Violation(promise, detail, cause);
      note("VIOLATION", violation.getMessage());
    }
  }

  /** Counts something for the report, and traces it. */
  public void note(String kind, Object... details) {
    count(kind);
    digest = digest * 31 + kind.hashCode();
    trace(kind, details);
  }

  /** Traces something, and does not count it. */
  public void trace(String kind, Object... details) {
    if (tracer != null) {
      String text = Stream.of(details).map(String::valueOf).collect(Collectors.joining(" "));
      tracer.accept(
          String.format(Locale.ROOT, "%11.6f %s %s", now / 1e9, kind, text.replace('\n', ' ')));
    }
  }

  /** Counts something that is too frequent to trace. */
  public void count(String kind) {
    counts.add(kind);
  }

  public Multiset<String> counts() {
    return counts;
  }

  public long steps() {
    return steps;
  }

  /** A hash of every event's time and order so far. */
  public long digest() {
    return digest;
  }
}
