/**
 * The participant's gRPC ends: its link to the authority, which is used on the gate loop, and the
 * services that a store node offers, which run on the server's threads.
 */
package dev.cenotaph.participant.rpc;
