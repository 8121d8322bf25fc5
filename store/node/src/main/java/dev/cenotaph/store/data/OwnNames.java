package dev.cenotaph.store.data;

import java.util.regex.Pattern;

/**
 * The names that a copy writes in each of its folders. A node deletes nothing else, since its
 * folders may be shared with other files.
 */
enum OwnNames {
  DATA("current|incoming|trash|(lineage|owner|disk)\\.json"),
  LOG("(next-)?writes|lost-\\d+|received|staging|trash|(reached|owner|disk)\\.json"),
  BACKUPS("\\p{Nd}{10}|draft|trash|disk\\.json"),
  /** Inside one backup. */
  BACKUP("data(-\\d+)?|damaged|set-aside|(backup|lineage|owner)\\.json");

  private final Pattern names;

  OwnNames(String names) {
    this.names = Pattern.compile("(" + names + ")(\\.new)?");
  }

  boolean has(String name) {
    return names.matcher(name).matches();
  }
}
