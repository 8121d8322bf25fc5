/** A node that follows its primary's log through its own gate, and seeds itself when it must. */
package dev.cenotaph.store.replica;
