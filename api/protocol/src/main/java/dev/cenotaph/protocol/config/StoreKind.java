package dev.cenotaph.protocol.config;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The engine behind a store. A replica has its primary's kind. */
public enum StoreKind {
  @JsonProperty("key-value")
  KEY_VALUE,
  @JsonProperty("append-log")
  APPEND_LOG,
  @JsonProperty("blob")
  BLOB,
  @JsonProperty("search")
  SEARCH,
  @JsonProperty("queue")
  QUEUE,
  /** A store that a team already runs. Its node is an agent, which that team starts. */
  @JsonProperty("external")
  EXTERNAL
}
