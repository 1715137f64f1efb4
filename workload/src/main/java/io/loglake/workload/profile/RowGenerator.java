package io.loglake.workload.profile;

import io.loglake.workload.EventGenerator;
import io.loglake.workload.Randomness;
import io.loglake.workload.Session;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * The seeded rows of a table. Sequences of rows start at a constant rate on the epoch time line,
 * and each is a pure function of its index. Thread-safe.
 */
public final class RowGenerator {
  private static final int CALIBRATION_SEQUENCE_COUNT = 200_000;

  /** A short time range may have no eligible row of its own. */
  private static final int MIN_CANDIDATE_SEQUENCE_COUNT = 2000;

  /** Opens the sequence with a given seed and start time. */
  interface SequenceFactory {
    RowCursor openSequence(long sequenceSeed, long index, long startMillis);
  }

  private final LongFunction<RowCursor> openSequence;
  private final LongUnaryOperator findSequenceIndex;
  private final long maxSequenceMillis;

  private RowGenerator(
      LongFunction<RowCursor> openSequence,
      LongUnaryOperator findSequenceIndex,
      long maxSequenceMillis) {
    this.openSequence = openSequence;
    this.findSequenceIndex = findSequenceIndex;
    this.maxSequenceMillis = maxSequenceMillis;
  }

  /** Returns the rows of the reference profile that {@code events} generates. */
  public static RowGenerator create(EventGenerator events) {
    return new RowGenerator(
        index -> new ReferenceCursor(events.openSession(index)),
        events::findSessionIndex,
        Session.MAX_DURATION_MILLIS);
  }

  /** Measures the mean length of a sequence, and spaces sequences to give {@code rowsPerSecond}. */
  static RowGenerator create(
      SequenceFactory factory, long maxSequenceMillis, long seed, double rowsPerSecond) {
    long rowCount = 0;
    for (int index = 0; index < CALIBRATION_SEQUENCE_COUNT; index++) {
      RowCursor cursor = factory.openSequence(Randomness.draw(0, index), index, 0);
      while (cursor.advance()) {
        rowCount++;
      }
    }
    double intervalMillis = 1000.0 * rowCount / CALIBRATION_SEQUENCE_COUNT / rowsPerSecond;
    long tableSeed = Randomness.draw(seed, 0);
    return new RowGenerator(
        index ->
            factory.openSequence(
                Randomness.draw(tableSeed, index), index, (long) (index * intervalMillis)),
        millis -> (long) Math.ceil(millis / intervalMillis),
        maxSequenceMillis);
  }

  /** Passes each row that arrives in {@code [startMillis, endMillis)} to {@code consumer}. */
  public void generateRows(long startMillis, long endMillis, Consumer<RowCursor> consumer) {
    long lastIndex = findSequenceIndex.applyAsLong(endMillis);
    for (long index = findSequenceIndex.applyAsLong(startMillis - maxSequenceMillis);
        index <= lastIndex;
        index++) {
      RowCursor cursor = openSequence.apply(index);
      while (cursor.advance() && cursor.getArrivalMillis() < endMillis) {
        if (cursor.getArrivalMillis() >= startMillis) {
          consumer.accept(cursor);
        }
      }
    }
  }

  /** Returns the first eligible row of a random sequence that starts in about the given range. */
  public RowCursor drawRow(
      RandomGenerator random, long startMillis, long endMillis, Predicate<RowCursor> isEligible) {
    long firstIndex = findSequenceIndex.applyAsLong(startMillis);
    long endIndex =
        Math.max(
            firstIndex + MIN_CANDIDATE_SEQUENCE_COUNT, findSequenceIndex.applyAsLong(endMillis));
    while (true) {
      RowCursor cursor = openSequence.apply(random.nextLong(firstIndex, endIndex));
      while (cursor.advance()) {
        if (isEligible.test(cursor)) {
          return cursor;
        }
      }
    }
  }
}
