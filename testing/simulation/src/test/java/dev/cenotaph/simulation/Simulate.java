package dev.cenotaph.simulation;

/**
 * The entry point of {@code testing/simulation/run}: {@code FIRST_SEED COUNT}, or {@code --trace
 * SEED}.
 */
public final class Simulate {
  private Simulate() {}

  public static void main(String[] args) {
    if (!String.join(" ", args).matches("(--trace|\\d{1,18}) \\d{1,18}")) {
      System.err.println(
          "Usage: testing/simulation/run FIRST_SEED COUNT, or testing/simulation/run --trace SEED");
      System.exit(2);
    }
    long last = Long.parseLong(args[1]);
    Campaign campaign =
        args[0].equals("--trace")
            ? Campaign.trace(last, System.out::println)
            : Campaign.run(Long.parseLong(args[0]), last);
    campaign
        .failure()
        .ifPresent(
            failure -> {
              failure.cause().printStackTrace(System.err);
              System.out.println(failure);
              System.exit(1);
            });
    System.out.println(campaign.report());
  }
}
