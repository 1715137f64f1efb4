package io.loglake.engine.regex;

import io.loglake.engine.regex.Automaton.Fragment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the matches of one regular expression, and their groups, by PostgreSQL's rules. Offsets
 * count chars. Not thread-safe.
 */
public final class RegexMatcher {
  private final Automaton automaton;
  private final Simulation simulation;

  /** The start and end of the match, then those of each group, which are -1 if it has no match. */
  private final int[] bounds;

  private String text = "";
  private boolean hasLocatedGroups;

  public RegexMatcher(String pattern, String flags) {
    RegexParser parser = new RegexParser(pattern, flags);
    automaton = new Automaton(parser.parsePattern());
    simulation = new Simulation(automaton);
    bounds = new int[2 * parser.getGroupCount() + 2];
  }

  public int getStateCount() {
    return automaton.getStateCount();
  }

  public int getGroupCount() {
    return bounds.length / 2 - 1;
  }

  public void setText(String text) {
    this.text = text;
    simulation.setText(text);
  }

  public boolean hasMatch() {
    return simulation.findMatch(0, null);
  }

  /** Finds the first match at or after {@code offset}. */
  public boolean findMatch(int offset) {
    hasLocatedGroups = false;
    return simulation.findMatch(offset, bounds);
  }

  /** Continues after the current match; after an empty match it advances by one code point. */
  public boolean findNextMatch() {
    int end = bounds[1];
    return end > bounds[0]
        ? findMatch(end)
        : end < text.length() && findMatch(text.offsetByCodePoints(end, 1));
  }

  /** Returns -1 if {@code group} has no match. Group 0 is the whole match. */
  public int getStart(int group) {
    if (group > 0 && !hasLocatedGroups) {
      Arrays.fill(bounds, 2, bounds.length, -1);
      locateGroups(automaton.getRoot(), bounds[0], bounds[1]);
      hasLocatedGroups = true;
    }
    return bounds[2 * group];
  }

  public int getEnd(int group) {
    return getStart(group) < 0 ? -1 : bounds[2 * group + 1];
  }

  public @Nullable String getGroup(int group) {
    return getStart(group) < 0 ? null : text.substring(getStart(group), getEnd(group));
  }

  /** {@code fragment} is known to match the text from {@code start} to {@code end}. */
  private void locateGroups(Fragment fragment, int start, int end) {
    switch (fragment.kind()) {
      case LEAF -> {}
      case GROUP -> {
        bounds[2 * fragment.groupNumber()] = start;
        bounds[2 * fragment.groupNumber() + 1] = end;
        locateGroups(fragment.children().getFirst(), start, end);
      }
      case SEQUENCE -> locateInSequence(fragment, start, end);
      case ALTERNATION -> locateInFirstMatching(fragment.children(), start, end);
      case BOUNDED_LOOP, UNBOUNDED_LOOP -> locateInLoop(fragment, start, end);
    }
  }

  private void locateInFirstMatching(List<Fragment> candidates, int start, int end) {
    for (Fragment candidate : candidates) {
      if (simulation.findEnds(candidate, start, end).get(end - start)) {
        locateGroups(candidate, start, end);
        return;
      }
    }
  }

  /**
   * From left to right, each child takes its preferred length among those that let the others
   * match.
   */
  private void locateInSequence(Fragment sequence, int start, int end) {
    List<Fragment> children = sequence.children();
    int offset = start;
    for (int index = 0; index < children.size() - 1; index++) {
      Fragment child = children.get(index);
      BitSet lengths = simulation.findEnds(child, offset, end);
      if (lengths.cardinality() > 1) {
        lengths.and(
            simulation.findStarts(children.get(index + 1).first(), sequence.last(), offset, end));
      }
      int length = child.prefersShortest() ? lengths.nextSetBit(0) : lengths.length() - 1;
      locateGroups(child, offset, offset + length);
      offset += length;
    }
    locateGroups(children.getLast(), offset, end);
  }

  /** Each iteration takes its preferred non-zero length, and the last one sets the groups. */
  private void locateInLoop(Fragment loop, int start, int end) {
    List<Fragment> children = loop.children();
    boolean prefersShortest = children.getFirst().prefersShortest();
    if (start == end) {
      locateInFirstMatching(children.subList(0, prefersShortest ? 0 : 1), start, end);
      return;
    }
    boolean isBounded = loop.kind() == Automaton.Kind.BOUNDED_LOOP;
    BitSet remainderStarts =
        isBounded ? new BitSet() : simulation.findStarts(loop.first(), loop.last(), start, end);
    for (int index = 0, offset = start; ; index++) {
      Fragment child = children.get(isBounded ? index : 0);
      if (isBounded) {
        remainderStarts =
            index + 1 < children.size()
                ? simulation.findStarts(children.get(index + 1).first(), loop.last(), start, end)
                : new BitSet();
        remainderStarts.set(end - start);
      }
      BitSet lengths = simulation.findEnds(child, offset, end);
      int length = prefersShortest ? lengths.nextSetBit(1) : lengths.length() - 1;
      while (!remainderStarts.get(offset + length - start)) {
        length =
            prefersShortest ? lengths.nextSetBit(length + 1) : lengths.previousSetBit(length - 1);
      }
      if (offset + length == end) {
        locateGroups(child, offset, end);
        return;
      }
      offset += length;
    }
  }
}
