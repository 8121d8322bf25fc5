/** Finds a subject's rows by their stamps, and counts, clears or deletes them. */
package dev.cenotaph.postgres.sweep;
