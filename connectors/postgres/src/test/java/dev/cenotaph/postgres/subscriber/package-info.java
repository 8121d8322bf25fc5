/** A store that a logical subscription feeds from another. */
package dev.cenotaph.postgres.subscriber;
