package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.online.Step;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an attach will do.
 *
 * @param preparing the steps that leave the rules in force as they are
 * @param finishing those that put the new rules in force, and follow that
 * @param notes what the team should know before it runs
 * @param isWhole false if the database must be looked at again after these steps
 */
record Plan(List<Step> preparing, List<Step> finishing, List<String> notes, boolean isWhole) {
  List<Step> steps() {
    return Stream.concat(preparing.stream(), finishing.stream()).toList();
  }
}
