/**
 * A benchmark of erasures across hundreds of services on two hubs. The services run in the bench's
 * own process, and every answer is checked against what they hold.
 */
package dev.cenotaph.bench.hubs;
