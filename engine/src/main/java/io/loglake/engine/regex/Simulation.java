package io.loglake.engine.regex;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.loglake.engine.memory.Cancellation;
import io.loglake.engine.regex.Automaton.CodePointSet;
import io.loglake.engine.regex.Automaton.Fragment;
import io.loglake.engine.regex.Automaton.State;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows all paths of an automaton at once, so that one run is linear in the text. Not
 * thread-safe.
 */
@SuppressWarnings("ReferenceEquality") // States are compared by identity.
final class Simulation {
  private static final int NONE = -1;

  private final Fragment root;
  private final State[] stack;

  /** The code points that can start a match; null if a match may be empty. */
  private final @Nullable CodePointSet firstCodePoints;

  // The states that wait for a code point, in the order of the offsets at which their paths began.
  private State[] states;
  private int[] origins;
  private int stateCount;
  private State[] previousStates;
  private int[] previousOrigins;

  private long step;
  private int consumedCount;
  private String text = "";
  private State target;
  private boolean isForward;

  /** The origin of the first path that passed through {@code target} in this step. */
  private int acceptedOrigin;

  Simulation(Automaton automaton) {
    root = automaton.getRoot();
    target = root.last();
    stack = new State[automaton.getStateCount()];
    states = new State[stack.length];
    previousStates = new State[stack.length];
    origins = new int[stack.length];
    previousOrigins = new int[stack.length];
    firstCodePoints = findFirstCodePoints(root);
  }

  private static @Nullable CodePointSet findFirstCodePoints(Fragment root) {
    List<CodePointSet> sets = new ArrayList<>();
    for (State state :
        Traverser.<State>forGraph(
                source -> source.codePoints == null ? List.of(source.successors) : List.of())
            .breadthFirst(root.first())) {
      if (state.codePoints != null) {
        sets.add(state.codePoints);
      } else if (state == root.last()) {
        return null;
      }
    }
    return new CodePointSet(codePoint -> Iterables.any(sets, set -> set.contains(codePoint)));
  }

  void setText(String text) {
    this.text = text;
  }

  /**
   * Stores the start and end of the leftmost match from {@code start} in {@code bounds}. With null
   * {@code bounds}, stops at any match.
   */
  boolean findMatch(int start, int @Nullable [] bounds) {
    startRun(root.last(), true);
    int matchStart = NONE;
    for (int offset = start; ; offset = consumeCodePoint(offset)) {
      if (matchStart == NONE && acceptedOrigin == NONE) {
        if (stateCount == 0) {
          while (offset < text.length() && !canStartMatch(offset)) {
            offset += Character.isHighSurrogate(text.charAt(offset)) ? 2 : 1;
          }
          step++;
        }
        if (canStartMatch(offset)) {
          enterState(root.first(), offset, offset);
        }
      }
      if (acceptedOrigin != NONE) {
        if (bounds == null) {
          return true;
        }
        matchStart = acceptedOrigin;
        bounds[0] = matchStart;
        bounds[1] = offset;
        int maxOrigin = root.prefersShortest() ? matchStart - 1 : matchStart;
        while (stateCount > 0 && origins[stateCount - 1] > maxOrigin) {
          stateCount--;
        }
      }
      if (offset >= text.length() || (matchStart != NONE && stateCount == 0)) {
        return matchStart != NONE;
      }
    }
  }

  private boolean canStartMatch(int offset) {
    return firstCodePoints == null
        || (offset < text.length() && firstCodePoints.contains(text.codePointAt(offset)));
  }

  /**
   * Returns the offsets up to {@code end}, less {@code start}, where a match of {@code fragment}
   * from {@code start} can end.
   */
  BitSet findEnds(Fragment fragment, int start, int end) {
    startRun(fragment.last(), true);
    return collectOffsets(fragment.first(), start, end);
  }

  /**
   * Returns the offsets from {@code start}, less {@code start}, where a path from {@code first}
   * through {@code last} that ends at {@code end} can begin.
   */
  BitSet findStarts(State first, State last, int start, int end) {
    startRun(first, false);
    return collectOffsets(last, end, start);
  }

  private BitSet collectOffsets(State source, int origin, int limit) {
    BitSet offsets = new BitSet();
    enterState(source, origin, origin);
    for (int offset = origin; ; offset = consumeCodePoint(offset)) {
      if (acceptedOrigin != NONE) {
        offsets.set(offset - Math.min(origin, limit));
      }
      if (offset == limit || stateCount == 0) {
        return offsets;
      }
    }
  }

  private void startRun(State target, boolean isForward) {
    this.target = target;
    this.isForward = isForward;
    startStep();
  }

  private void startStep() {
    step++;
    stateCount = 0;
    acceptedOrigin = NONE;
  }

  /** Advances every path over the next code point and returns the new offset. */
  private int consumeCodePoint(int offset) {
    Cancellation.checkIteration(consumedCount++);
    int codePoint = isForward ? text.codePointAt(offset) : text.codePointBefore(offset);
    int nextOffset = offset + (isForward ? 1 : -1) * Character.charCount(codePoint);
    State[] waitingStates = states;
    int[] waitingOrigins = origins;
    int waitingCount = stateCount;
    states = previousStates;
    origins = previousOrigins;
    previousStates = waitingStates;
    previousOrigins = waitingOrigins;
    startStep();
    for (int index = 0; index < waitingCount; index++) {
      if (requireNonNull(waitingStates[index].codePoints).contains(codePoint)) {
        leaveState(waitingStates[index], waitingOrigins[index], nextOffset);
      }
    }
    return nextOffset;
  }

  private void enterState(State state, int origin, int offset) {
    if (visitState(state, origin, offset)) {
      leaveState(state, origin, offset);
    }
  }

  /** Follows the paths out of {@code source} up to the states that consume a code point. */
  private void leaveState(State source, int origin, int offset) {
    int depth = 0;
    for (State state = source; ; state = stack[--depth]) {
      if (state != target) {
        for (State neighbor : isForward ? state.successors : state.predecessors) {
          if (visitState(neighbor, origin, offset)) {
            stack[depth++] = neighbor;
          }
        }
      } else if (acceptedOrigin == NONE) {
        acceptedOrigin = origin;
      }
      if (depth == 0) {
        return;
      }
    }
  }

  /** Returns whether the path continues past {@code state} without consuming a code point. */
  private boolean visitState(State state, int origin, int offset) {
    if (state.lastStep == step) {
      return false;
    }
    state.lastStep = step;
    if (state.codePoints == null) {
      return state.assertion == null || state.assertion.acceptsOffset(text, offset);
    }
    states[stateCount] = state;
    origins[stateCount++] = origin;
    return false;
  }
}
