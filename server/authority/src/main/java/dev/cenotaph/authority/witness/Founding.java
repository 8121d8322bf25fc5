package dev.cenotaph.authority.witness;

import dev.cenotaph.protocol.config.NodeConfig;
import java.util.Optional;

/**
 * Says when an authority with empty disks may take itself for a new one. Machines that are
 * installed afresh from their first bundles look just as they did on the first day, and so does an
 * archive whose volume is not mounted.
 */
public enum Founding {
  /** A cluster that "up" made has no bundles from which it could be installed twice. */
  LOCAL,
  /** Only an operator can know. */
  BY_OPERATOR;

  static final String UNCONFIRMED =
      "The authority's disks are empty, and it cannot tell a new cluster from one that was"
          + " installed again. If the cluster has never run, run \"cenotaph hold confirm\". If it"
          + " has, mount any archive, and give these machines their present bundles or run"
          + " \"cenotaph recover\"";

  /** Every bundle has the {@code tls} setting, and no local cluster does. */
  public static Founding of(NodeConfig config) {
    return config.tls() == null ? LOCAL : BY_OPERATOR;
  }

  /** Why the authority must wait, if it must. */
  Optional<String> objection() {
    return this == LOCAL ? Optional.empty() : Optional.of(UNCONFIRMED);
  }
}
