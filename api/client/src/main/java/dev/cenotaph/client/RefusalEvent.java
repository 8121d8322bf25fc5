package dev.cenotaph.client;

import dev.cenotaph.protocol.v1.Reason;

/**
 * A refusal as it is audited. Node, boot id and sequence identify the event in the audit log.
 *
 * @param expectedGeneration the subject's generation; the last known one if unverified
 * @param observedGeneration the generation that the write carried
 * @param auditPending the event is durable on the node, but not yet in the audit log
 */
public record RefusalEvent(
    String node,
    long bootId,
    long sequence,
    Reason reason,
    long expectedGeneration,
    long observedGeneration,
    boolean auditPending) {}
