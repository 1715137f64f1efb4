package io.loglake.engine.regex;

import java.util.List;
import java.util.function.IntPredicate;

/** A parsed regular expression. */
sealed interface RegexNode {
  /** Which of the possible matches at one position a node takes. */
  enum Preference {
    NONE,
    LONGEST,
    SHORTEST
  }

  default List<RegexNode> children() {
    return List.of();
  }

  /** Unless a node has its own preference, the first child that has one decides. */
  default Preference findPreference() {
    for (RegexNode child : children()) {
      Preference preference = child.findPreference();
      if (preference != Preference.NONE) {
        return preference;
      }
    }
    return Preference.NONE;
  }

  default boolean containsPreference(Preference preference) {
    return findPreference() == preference
        || children().stream().anyMatch(child -> child.containsPreference(preference));
  }

  default boolean containsGroup() {
    return this instanceof Group || children().stream().anyMatch(RegexNode::containsGroup);
  }

  /** Matches one code point. */
  record Characters(IntPredicate predicate) implements RegexNode {}

  /** Matches the empty string at the offsets that it accepts. */
  @FunctionalInterface
  non-sealed interface Assertion extends RegexNode {
    boolean acceptsOffset(String text, int offset);
  }

  record Sequence(List<RegexNode> children) implements RegexNode {}

  record Alternation(List<RegexNode> children) implements RegexNode {
    @Override
    public Preference findPreference() {
      return Preference.LONGEST;
    }
  }

  /** A capturing group. */
  record Group(int number, RegexNode child) implements RegexNode {
    @Override
    public List<RegexNode> children() {
      return List.of(child);
    }
  }

  record Repetition(RegexNode child, int minCount, int maxCount, Preference preference)
      implements RegexNode {
    static final int UNBOUNDED = Integer.MAX_VALUE;

    @Override
    public List<RegexNode> children() {
      return List.of(child);
    }

    @Override
    public Preference findPreference() {
      return preference == Preference.NONE ? child.findPreference() : preference;
    }
  }
}
