package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What one run of init does about the cluster's CA. A running cluster changes it in three steps, so
 * that nodes which are one step apart always trust each other.
 *
 * @param step null for none
 * @param own a company's own CA, to use in place of one that is made here
 */
public record CaChange(@Nullable Step step, @Nullable OwnCa own) {
  public static final CaChange NONE = new CaChange(null, null);

  public enum Step {
    /** Everyone also trusts the next CA. */
    TRUST,
    /** The next CA signs the nodes' certificates. */
    SWITCH,
    /** Nobody trusts the other CA any more. Before a switch, this gives the change up. */
    FINISH
  }

  /** Two PEM files. */
  public record OwnCa(Path certificate, Path key) {}

  /** The CA of a cluster that is new, or is getting new keys throughout. */
  CertificateAuthority first(String clusterId) throws IOException {
    checkArgument(step == null, "--ca-step is for a cluster that exists, and keeps its keys");
    return fresh(clusterId);
  }

  KeysFile after(KeysFile keys, String clusterId) throws IOException {
    checkArgument(
        own == null || step == Step.TRUST,
        "A cluster that exists takes another CA with --ca-step trust");
    if (step == null) {
      return keys;
    }
    CertificateAuthority next = keys.nextCa();
    return switch (step) {
      case TRUST -> {
        checkArgument(
            next == null && keys.formerCaPem() == null,
            "A change of the CA is under way. Go on with it, or end it with --ca-step finish");
        // Two CAs of one name would be hard to tell apart.
        yield keys.with(
            keys.ca(), fresh(clusterId + " " + UUID.randomUUID().toString().substring(0, 8)), null);
      }
      case SWITCH -> {
        if (next == null) {
          throw new IllegalArgumentException(
              "No CA is waiting to take over. Begin with --ca-step trust");
        }
        yield keys.with(next, null, keys.ca().certificatePem());
      }
      case FINISH -> keys.with(keys.ca(), null, null);
    };
  }

  private CertificateAuthority fresh(String name) throws IOException {
    return own == null
        ? CertificateAuthority.create(name)
        : CertificateAuthority.read(own.certificate, own.key);
  }
}
