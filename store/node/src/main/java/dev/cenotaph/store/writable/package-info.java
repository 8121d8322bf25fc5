/**
 * A copy in a store that takes writes, on real threads, files and connections: it leads or follows,
 * feeds replicas, and is rebuilt or repaired.
 */
package dev.cenotaph.store.writable;
