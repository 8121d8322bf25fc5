/**
 * Tells configured addresses of events, in the Standard Webhooks convention.
 *
 * <p>There is no queue. What an endpoint is owed is the replicated state minus the ranges that it
 * has accepted, which are replicated too, so a new leader sends the same messages under the same
 * ids. Messages are read as any look-up is, so none names an erasure before it is acknowledged.
 */
package dev.cenotaph.authority.webhooks;
