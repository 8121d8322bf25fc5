package dev.cenotaph.engines;

/**
 * How many more rows a piece of work may visit before it must let others run. Whatever runs on a
 * thread that other subjects share takes one, and pays for every row that it visits, shown or not.
 * One thread uses it at a time.
 *
 * <p>Work that can end early and go on later, such as a page or a take, stops once it {@link
 * #isSpent}. Other work, such as a count, just goes on spending. On a shared thread that throws
 * {@link Overrun}, and the owner of the thread starts the work again somewhere else.
 */
public final class WorkBudget {
  /** One step. It takes about 5 to 25 ms. */
  public static final int STEP_ROWS = 10_000;

  /** The work needs more than one step. It must have changed nothing that cannot be repeated. */
  public static final class Overrun extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Overrun() {
      super("The work needs more than one step", null, false, false);
    }
  }

  private final long stepRows;
  private final Runnable betweenSteps;
  private long left;

  private WorkBudget(long stepRows, Runnable betweenSteps) {
    this.stepRows = stepRows;
    this.betweenSteps = betweenSteps;
    left = stepRows;
  }

  /** For a shared thread. */
  public static WorkBudget oneStep() {
    return inSteps(
        () -> {
          throw new Overrun();
        });
  }

  /** For a thread of the work's own. {@code betweenSteps} may wait, or throw to end the work. */
  public static WorkBudget inSteps(Runnable betweenSteps) {
    return new WorkBudget(STEP_ROWS, betweenSteps);
  }

  /** For a thread of the work's own, if nothing can make the work needless. */
  public static WorkBudget unlimited() {
    return new WorkBudget(Long.MAX_VALUE, () -> {});
  }

  /** Pays for rows that are about to be visited. If the step is used up, the next begins first. */
  public void spend(long rows) {
    if (isSpent()) {
      nextStep();
    }
    left -= rows;
  }

  /** Pays what it can for work that is already under way. It never begins another step. */
  public void spendUpTo(long rows) {
    left -= rows;
  }

  public boolean isSpent() {
    return left <= 0;
  }

  /** Ends the step now, as work must before it waits for anything. */
  public void nextStep() {
    betweenSteps.run();
    left = stepRows;
  }
}
