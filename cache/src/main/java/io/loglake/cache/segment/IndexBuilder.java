package io.loglake.cache.segment;

import io.loglake.cache.column.TableCodecs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds indexes without a query, before scans read a segment. */
public final class IndexBuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexBuilder.class);

  private IndexBuilder() {}

  /**
   * Returns the indexes that scans repeatedly read in {@code segments}, each with its highest
   * score.
   */
  public static Map<IndexType, Float> findIndexesInUse(List<Segment> segments) {
    Map<IndexType, Float> scoreByType = new HashMap<>();
    for (Segment segment : segments) {
      segment
          .getBlocks()
          .forEachReusedIndex(
              (key, score) -> {
                if (TableCodecs.unqualifyKey(key) instanceof IndexType type) {
                  scoreByType.merge(type, score, Math::max);
                }
              });
    }
    return scoreByType;
  }

  /**
   * Builds the indexes of {@code scoreByType} that suit {@code segment}. One that fails is left for
   * queries.
   */
  public static void buildIndexes(Segment segment, Map<IndexType, Float> scoreByType) {
    try (DictionaryLease dictionaries = segment.table.leaseDictionaries();
        SegmentReader reader =
            new SegmentReader(
                segment, List.of(), new BackgroundReadContext(dictionaries), _ -> {})) {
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
      Map<Class<?>, List<IndexType>> missingByClass =
          scoreByAdaptedType.keySet().stream()
              .filter(
                  type ->
                      !reader.hasBlock(type)
                          && (!type.isOptional() || reader.shouldBuildIndex(type)))
              .collect(Collectors.groupingBy(Object::getClass));
      for (List<IndexType> types : missingByClass.values()) {
        runLogged(segment, types.getFirst(), () -> types.getFirst().buildTogether(reader, types));
      }
      scoreByAdaptedType.forEach(
          (type, score) ->
              segment.getBlocks().raiseScore(dictionaries.getCodecs().qualifyKey(type), score));
    }
  }

  private static void runLogged(Segment segment, IndexType type, Runnable action) {
    try {
      action.run();
    } catch (RuntimeException failure) {
      LOGGER.info(
          "An index is left for queries to build: shard={}, type={}, cause={}",
          segment.shard,
          type.getClass().getName(),
          failure.toString());
    }
  }
}
