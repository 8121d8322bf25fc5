package dev.cenotaph.store.log;

import dev.cenotaph.core.Disk;

/**
 * Where a log is, or would be.
 *
 * @param values for the folder {@link #VALUES} inside it
 */
public record LogFolder(Disk parent, String name, ValueStore values, Lender lender) {
  public static final String VALUES = "values";

  public LogFolder(Disk parent, String name, ValueStore values) {
    this(parent, name, values, Lender.NONE);
  }

  public boolean exists() {
    return parent.exists(name);
  }

  @Override
  public String toString() {
    return parent + "/" + name;
  }
}
