package io.loglake.scan.filter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.QueryContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The codes that pass the predicates of recent queries. All tasks on a node share them, so a query
 * evaluates a predicate once for each dictionary entry. Thread-safe.
 */
public final class DictionaryMatches {
  private static final int BATCH_CODES = 4096;

  /** More codes are evaluated only once as many rows have needed the result. */
  private static final int INITIAL_CODE_BUDGET = 1 << 16;

  private static final long MAX_CACHED_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 4096;

  private final Cache<Key, Progress> progressByKey =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_BYTES)
          .<Key, Progress>weigher(
              (_, progress) ->
                  ENTRY_OVERHEAD_BYTES
                      + (progress.codes == null ? 0 : (int) progress.codes.getSizeBytes()))
          .expireAfterAccess(Duration.ofMinutes(1))
          .executor(Runnable::run)
          .build();

  private record Key(ValueDictionary dictionary, BlockName predicate) {}

  /** The matching {@code codes} below {@code codeLimit}; null if they cannot be listed. */
  private record Progress(@Nullable IntegerSet codes, int codeLimit, long codeBudget) {}

  /**
   * Returns the codes that pass a {@code predicate} whose result is the same for all values but
   * NULL and the {@code literals}.
   */
  static IntegerSet findCodesByEquality(
      ValueDictionary dictionary, Set<@Nullable Object> literals, Evaluator predicate) {
    int codeLimit = dictionary.getCodeLimit();
    long[] starts =
        IntegerSet.listIntervalStarts(
            ValueDictionary.NULL_CODE,
            IntStream.concat(
                    IntStream.of(ValueDictionary.NULL_CODE, codeLimit),
                    Arrays.stream(dictionary.findCodes(literals)))
                .asLongStream());
    int[] samples =
        Arrays.stream(starts)
            .filter(start -> start < codeLimit)
            .mapToInt(start -> (int) start)
            .toArray();
    BitSet matches =
        Comparisons.selectPositions(predicate, dictionary.decodeCodes(samples, samples.length));
    return IntegerSet.uniteIntervals(starts, matches::get, matches.get(0));
  }

  static IntegerSet findCodesOfValues(ValueDictionary dictionary, Set<@Nullable Object> values) {
    int[] codes = dictionary.findCodes(values);
    Arrays.sort(codes);
    LongArrayList bounds = new LongArrayList();
    for (int code : codes) {
      IntegerSet.appendRange(bounds, code, code + 1L);
    }
    return createCodeSet(bounds);
  }

  /**
   * Returns the codes that pass any {@code predicate}. Returns null if a value raises an error, or
   * if evaluating the caller's {@code rowCount} rows costs less.
   */
  @Nullable IntegerSet findCodes(
      ValueDictionary dictionary,
      BlockName name,
      Supplier<Evaluator> predicate,
      int rowCount,
      QueryContext context) {
    Key key = new Key(dictionary, name);
    Progress known =
        progressByKey.get(
            key, _ -> new Progress(createCodeSet(new LongArrayList()), 0, INITIAL_CODE_BUDGET));
    int codeLimit = dictionary.getCodeLimit();
    if (known.codes == null || known.codeLimit == codeLimit) {
      return known.codes;
    }
    if (codeLimit - known.codeLimit > known.codeBudget + rowCount) {
      progressByKey
          .asMap()
          .replace(
              key, known, new Progress(known.codes, known.codeLimit, known.codeBudget + rowCount));
      return null;
    }
    IntegerSet codes =
        evaluateCodes(
            dictionary, predicate.get(), known.codes, known.codeLimit, codeLimit, context);
    progressByKey.put(key, new Progress(codes, codeLimit, INITIAL_CODE_BUDGET));
    return codes;
  }

  private static @Nullable IntegerSet evaluateCodes(
      ValueDictionary dictionary,
      Evaluator predicate,
      IntegerSet earlierCodes,
      int firstCode,
      int codeLimit,
      QueryContext context) {
    LongArrayList bounds = new LongArrayList();
    for (int range = 0; range < earlierCodes.getRangeCount(); range++) {
      IntegerSet.appendRange(bounds, earlierCodes.getLow(range), earlierCodes.getHigh(range) + 1);
    }
    int[] positions = new int[Math.min(BATCH_CODES, codeLimit - firstCode)];
    for (int start = firstCode; start < codeLimit; start += BATCH_CODES) {
      context.checkCanceled();
      int count = Math.min(BATCH_CODES, codeLimit - start);
      ColumnVector values = dictionary.decodeCodes(Batches.createRange(start, count), count);
      int matchCount;
      try {
        matchCount = predicate.selectRows(new Batch(List.of(values), count), positions);
      } catch (LogLakeException _) {
        return null;
      }
      for (int index = 0; index < matchCount; index++) {
        int code = start + positions[index];
        IntegerSet.appendRange(bounds, code, code + 1L);
      }
      if ((long) Long.BYTES * bounds.size() > MAX_CACHED_BYTES / 4) {
        return null;
      }
    }
    return createCodeSet(bounds);
  }

  private static IntegerSet createCodeSet(LongArrayList bounds) {
    return new IntegerSet(
        bounds.toLongArray(), !bounds.isEmpty() && bounds.getLong(0) == ValueDictionary.NULL_CODE);
  }
}
