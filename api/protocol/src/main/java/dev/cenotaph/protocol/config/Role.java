package dev.cenotaph.protocol.config;

import com.fasterxml.jackson.annotation.JsonProperty;

/** What a token may do. */
public enum Role {
  @JsonProperty("operator")
  OPERATOR,
  @JsonProperty("auditor")
  AUDITOR,
  @JsonProperty("writer")
  WRITER,
  /** A node of the cluster, under its own name. */
  @JsonProperty("node")
  NODE
}
