package dev.cenotaph.store.copies;

/** What a primary knows of the disks of the followers that are in sync. */
public enum FollowersRoom {
  NO_FOLLOWER,
  ALL_FULL,
  SOME
}
