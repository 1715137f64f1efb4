package io.loglake.cache.segment;

import io.loglake.cache.column.TableCodecs;
import io.loglake.core.cost.IndexEstimate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds indexes without a query, before scans read a segment. */
public final class IndexBuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexBuilder.class);

  /**
   * A score counts the requests of about 90 s, and a large segment lasts this many times as long.
   */
  private static final int LIFETIME_FACTOR = 2;

  private IndexBuilder() {}

  /**
   * Returns the indexes that scans read in {@code segments} often enough to amortize another build,
   * each with its highest score.
   */
  public static Map<IndexType, Float> findIndexesInUse(List<Segment> segments) {
    Map<IndexType, Float> scoreByType = new HashMap<>();
    for (Segment segment : segments) {
      segment
          .getBlocks()
          .forEachReusedIndex(
              (key, score) -> {
                if (TableCodecs.unqualifyKey(key) instanceof IndexType type
                    && (!(type.getEstimate() instanceof IndexEstimate estimate)
                        || score * LIFETIME_FACTOR >= estimate.getBreakEvenScanCount())) {
                  scoreByType.merge(type, score, Math::max);
                }
              });
    }
    return scoreByType;
  }

  /**
   * Builds the indexes of {@code scoreByType} that suit {@code segment}. One that fails is skipped.
   * Returns those whose build was abandoned without an error, as for lack of memory.
   */
  public static List<IndexType> buildIndexes(Segment segment, Map<IndexType, Float> scoreByType) {
    return buildIndexes(segment, scoreByType, _ -> {}, () -> {});
  }

  /**
   * As the other overload, and passes the types that the budget refuses to {@code onRefusal}. Long
   * builds run {@code checkpoint} between their steps.
   */
  static List<IndexType> buildIndexes(
      Segment segment,
      Map<IndexType, Float> scoreByType,
      Consumer<IndexType> onRefusal,
      Runnable checkpoint) {
    if (segment.getBlocks().isDropped()) {
      return List.of();
    }
    List<IndexType> abandonedTypes = new ArrayList<>();
    try (DictionaryLease dictionaries = segment.table.leaseDictionaries();
        SegmentReader reader =
            new SegmentReader(
                segment, List.of(), new BackgroundReadContext(dictionaries, checkpoint), _ -> {})) {
      Map<IndexType, Float> scoreByAdaptedType = adaptTypes(reader, scoreByType);
      Map<Class<?>, List<IndexType>> missingByClass = new HashMap<>();
      scoreByAdaptedType.forEach(
          (type, score) -> {
            if (reader.hasBlock(type)) {
              return;
            }
            if (!type.isOptional() || reader.shouldBuildIndex(type, score)) {
              missingByClass.computeIfAbsent(type.getClass(), _ -> new ArrayList<>()).add(type);
            } else {
              onRefusal.accept(type);
            }
          });
      for (List<IndexType> types : missingByClass.values()) {
        runLogged(
            segment,
            types.getFirst(),
            () -> {
              types.getFirst().buildTogether(reader, types);
              types.stream().filter(type -> !reader.hasBlock(type)).forEach(abandonedTypes::add);
            });
      }
      raiseScores(reader, scoreByAdaptedType);
    }
    return abandonedTypes;
  }

  /**
   * Raises the scores of the cached indexes of {@code scoreByType}, and returns whether {@code
   * segment} has all that suit it.
   */
  public static boolean retainIndexes(Segment segment, Map<IndexType, Float> scoreByType) {
    try (DictionaryLease dictionaries = segment.table.leaseDictionaries();
        SegmentReader reader =
            new SegmentReader(
                segment, List.of(), new BackgroundReadContext(dictionaries), _ -> {})) {
      Map<IndexType, Float> scoreByAdaptedType = adaptTypes(reader, scoreByType);
      raiseScores(reader, scoreByAdaptedType);
      return scoreByAdaptedType.keySet().stream().allMatch(reader::hasBlock);
    }
  }

  private static Map<IndexType, Float> adaptTypes(
      SegmentReader reader, Map<IndexType, Float> scoreByType) {
    Segment segment = reader.getSegment();
    Map<IndexType, Float> scoreByAdaptedType = new HashMap<>();
    scoreByType.forEach(
        (type, score) ->
            runLogged(
                segment,
                type,
                () -> {
                  if (type.listInputs().stream()
                          .allMatch(fieldId -> segment.table.findColumn(fieldId) != null)
                      && type.adaptTo(reader) instanceof IndexType adapted) {
                    scoreByAdaptedType.merge(adapted, score, Math::max);
                  }
                }));
    return scoreByAdaptedType;
  }

  private static void raiseScores(SegmentReader reader, Map<IndexType, Float> scoreByType) {
    TableCodecs.Generation codecs = reader.getContext().getDictionaries().getCodecs();
    scoreByType.forEach(
        (type, score) -> reader.getBlockGroup().raiseScore(codecs.qualifyKey(type), score));
  }

  private static void runLogged(Segment segment, IndexType type, Runnable action) {
    try {
      action.run();
    } catch (RuntimeException failure) {
      LOGGER.info(
          "An index was not built: shard={}, type={}, cause={}",
          segment.shard,
          type.getClass().getName(),
          failure.toString());
    }
  }
}
