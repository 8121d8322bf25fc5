/** Who owns a row, through each kind of link and each change that an app can make. */
package dev.cenotaph.postgres.owners;
