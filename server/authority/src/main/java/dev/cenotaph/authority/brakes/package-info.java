/** The HTTP routes of the brakes. The package {@code requests} has their rules. */
package dev.cenotaph.authority.brakes;
