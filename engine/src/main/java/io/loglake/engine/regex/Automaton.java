package io.loglake.engine.regex;

import com.google.common.collect.ObjectArrays;
import io.loglake.engine.regex.RegexNode.Alternation;
import io.loglake.engine.regex.RegexNode.Assertion;
import io.loglake.engine.regex.RegexNode.Characters;
import io.loglake.engine.regex.RegexNode.Group;
import io.loglake.engine.regex.RegexNode.Preference;
import io.loglake.engine.regex.RegexNode.Repetition;
import io.loglake.engine.regex.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Thompson's automaton of a regular expression, with the fragments that locate its groups. */
final class Automaton {
  private static final int MAX_STATE_COUNT = 100_000;
  private static final int ASCII_COUNT = 128;

  private final IdentityHashMap<Characters, CodePointSet> setsByNode = new IdentityHashMap<>();
  private final Fragment root;
  private int stateCount;

  /** A predicate whose results for ASCII are precomputed. */
  static final class CodePointSet {
    private final boolean[] asciiMembers = new boolean[ASCII_COUNT];
    private final IntPredicate predicate;

    CodePointSet(IntPredicate predicate) {
      this.predicate = predicate;
      for (int codePoint = 0; codePoint < ASCII_COUNT; codePoint++) {
        asciiMembers[codePoint] = predicate.test(codePoint);
      }
    }

    boolean contains(int codePoint) {
      return codePoint < ASCII_COUNT ? asciiMembers[codePoint] : predicate.test(codePoint);
    }
  }

  /**
   * A path through a state consumes one of its code points, checks its assertion, or does neither.
   */
  static final class State {
    @Nullable CodePointSet codePoints;
    @Nullable Assertion assertion;
    State[] successors = {};
    State[] predecessors = {};

    /** The last step of the {@link Simulation} that reached this state. */
    long lastStep;
  }

  /** How the text that a fragment matched is divided among its children. */
  enum Kind {
    /** Contains no group. */
    LEAF,
    GROUP,
    SEQUENCE,
    ALTERNATION,
    /** Each child is one optional iteration. */
    BOUNDED_LOOP,
    /** The only child matches any number of times. */
    UNBOUNDED_LOOP
  }

  /** Paths enter a fragment only through {@code first} and leave it only through {@code last}. */
  record Fragment(
      Kind kind,
      State first,
      State last,
      boolean prefersShortest,
      int groupNumber,
      List<Fragment> children) {}

  Automaton(RegexNode pattern) {
    root = compileNode(pattern);
  }

  Fragment getRoot() {
    return root;
  }

  int getStateCount() {
    return stateCount;
  }

  private Fragment compileNode(RegexNode node) {
    State first = createState();
    List<Fragment> children = new ArrayList<>();
    State last = node instanceof Characters || node instanceof Assertion ? first : createState();
    Kind kind =
        switch (node) {
          case Characters characters -> {
            first.codePoints =
                setsByNode.computeIfAbsent(
                    characters, _ -> new CodePointSet(characters.predicate()));
            yield Kind.LEAF;
          }
          case Assertion assertion -> {
            first.assertion = assertion;
            yield Kind.LEAF;
          }
          case Group _ -> {
            connectStates(compileChain(first, node.children(), children), last);
            yield Kind.GROUP;
          }
          case Sequence _ -> {
            connectStates(
                compileChain(
                    first,
                    node.containsGroup() ? splitSequence(node.children()) : node.children(),
                    children),
                last);
            yield Kind.SEQUENCE;
          }
          case Alternation _ -> {
            node.children()
                .forEach(
                    branch -> connectStates(compileChain(first, List.of(branch), children), last));
            yield Kind.ALTERNATION;
          }
          case Repetition repetition -> compileRepetition(repetition, first, last, children);
        };
    boolean hasGroup = node.containsGroup();
    return new Fragment(
        hasGroup ? kind : Kind.LEAF,
        first,
        last,
        node.findPreference() == Preference.SHORTEST,
        node instanceof Group group ? group.number() : 0,
        hasGroup ? children : List.of());
  }

  private Kind compileRepetition(
      Repetition node, State first, State last, List<Fragment> children) {
    boolean isUnbounded = node.maxCount() == Repetition.UNBOUNDED;
    if (node.minCount() > 0 && node.containsGroup()) {
      // The groups are those of the last iteration, which gets what the earlier ones leave.
      RegexNode earlier =
          new Repetition(
              removeGroups(node.child()),
              node.minCount() - 1,
              node.maxCount() - (isUnbounded ? 0 : 1),
              node.findPreference());
      connectStates(compileChain(first, List.of(earlier, node.child()), children), last);
      return Kind.SEQUENCE;
    }
    State end = first;
    for (int index = 0;
        index < (isUnbounded ? Math.max(1, node.minCount()) : node.maxCount());
        index++) {
      if (index >= node.minCount()) {
        connectStates(end, last);
      }
      end = compileChain(end, node.children(), children);
    }
    connectStates(end, last);
    if (isUnbounded) {
      connectStates(end, children.getLast().first());
    }
    return isUnbounded ? Kind.UNBOUNDED_LOOP : Kind.BOUNDED_LOOP;
  }

  /**
   * Appends {@code nodes} to {@code start}, adds their fragments to {@code fragments} and returns
   * the last state.
   */
  private State compileChain(State start, List<RegexNode> nodes, List<Fragment> fragments) {
    State end = start;
    for (RegexNode node : nodes) {
      fragments.add(compileNode(node));
      connectStates(end, fragments.getLast().first());
      end = fragments.getLast().last();
    }
    return end;
  }

  /**
   * Joins adjacent terms without groups whose preferences agree: PostgreSQL maximizes or minimizes
   * them together.
   */
  private static List<RegexNode> splitSequence(List<RegexNode> terms) {
    List<RegexNode> parts = new ArrayList<>();
    int runStart = 0;
    boolean hasLongest = false;
    boolean hasShortest = false;
    for (int index = 0; index < terms.size(); index++) {
      RegexNode term = terms.get(index);
      hasLongest |= term.containsPreference(Preference.LONGEST);
      hasShortest |= term.containsPreference(Preference.SHORTEST);
      if (term.containsGroup() || (hasLongest && hasShortest)) {
        if (runStart < index) {
          parts.add(new Sequence(terms.subList(runStart, index)));
        }
        parts.add(term);
        runStart = index + 1;
        hasLongest = false;
        hasShortest = false;
      }
    }
    if (runStart < terms.size()) {
      parts.add(new Sequence(terms.subList(runStart, terms.size())));
    }
    return parts;
  }

  private static RegexNode removeGroups(RegexNode node) {
    List<RegexNode> children = node.children().stream().map(Automaton::removeGroups).toList();
    return switch (node) {
      case Group _ -> children.getFirst();
      case Sequence _ -> new Sequence(children);
      case Alternation _ -> new Alternation(children);
      case Repetition(_, int minCount, int maxCount, Preference preference) ->
          new Repetition(children.getFirst(), minCount, maxCount, preference);
      case Characters _, Assertion _ -> node;
    };
  }

  private State createState() {
    RegexParser.checkLimit("stateCount", ++stateCount, MAX_STATE_COUNT);
    return new State();
  }

  private static void connectStates(State source, State target) {
    source.successors = ObjectArrays.concat(source.successors, target);
    target.predecessors = ObjectArrays.concat(target.predecessors, source);
  }
}
