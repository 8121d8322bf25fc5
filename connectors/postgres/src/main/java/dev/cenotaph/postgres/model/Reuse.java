package dev.cenotaph.postgres.model;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Whether a parent's key can pass to another subject, and so what a writer must show. */
public enum Reuse {
  /** The key names one row for ever, as a serial number does. */
  @JsonProperty("never")
  NEVER,
  /** The key's present holder gets the row. Only a reopened subject must be carried. */
  @JsonProperty("trust")
  TRUST,
  /** A late write cannot be told from the next holder's, so every writer carries its subject. */
  @JsonProperty("carry")
  CARRY
}
