/** A node that owns a write log: it rolls forward from it, adds to it, and feeds its replicas. */
package dev.cenotaph.store.primary;
