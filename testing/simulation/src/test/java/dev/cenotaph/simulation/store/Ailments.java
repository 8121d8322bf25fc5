package dev.cenotaph.simulation.store;

import java.util.HashSet;
import java.util.Set;

/** What is wrong with a node's engine. It outlasts a restart. */
public final class Ailments {
  /** Subjects whose sweep fails, even after faults heal. */
  public final Set<String> neverSwept = new HashSet<>();

  public final Set<String> sweepFails = new HashSet<>();

  /** The sweeper says that it is done, and removes nothing. */
  public boolean sweeperLies;

  /** Half of all commits and counts fail. */
  public boolean flaky;

  /** Each sync of the log takes a large part of a second. */
  public boolean slowLog;

  /** The next scan fails, so the patrol waits some seconds. */
  boolean nextScanFails;

  public void cure() {
    sweepFails.clear();
    sweeperLies = false;
    flaky = false;
    slowLog = false;
  }
}
