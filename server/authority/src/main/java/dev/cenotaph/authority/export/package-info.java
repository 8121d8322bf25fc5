/** The forms in which a subject's rows are exported: for programs, and for the subject to read. */
package dev.cenotaph.authority.export;
