package com.example.notes;

import dev.cenotaph.participant.Claim;

/** One row. It keeps the generation that it was written under. */
record Note(String subject, long generation, String key, String text) implements Claim {}
