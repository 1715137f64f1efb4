package io.loglake.cache.stored;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import io.loglake.cache.dictionary.KeyOrder;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.MapVector;
import io.loglake.format.FilePages;
import io.loglake.format.SegmentSection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides what the stored segment of a file holds, and encodes it. See
 * journal/design/stored-segments.md.
 */
public final class SegmentEncoder implements SegmentSection.Encoder {
  public static final int VERSION = 1;

  /**
   * The files of lower levels are soon replaced, and a node sorts many of them into one segment.
   */
  public static final int MIN_LEVEL = 2;

  /** A smaller file shares a segment with others. */
  public static final int MIN_ROWS = 16_384;

  /** The size limit of the stored fields, over that of the file's column chunks. */
  private static final double FIELD_BUDGET = 0.15;

  /** The same for the runs, positions, times and keys, without which there is no segment. */
  private static final double ORDER_BUDGET = 0.5;

  private static final double USUAL_SIZE_FACTOR = 1.2;

  /** A part of a file is at least one slice, whose text must fit the heap of a load. */
  private static final int MAX_COLUMN_BYTES = 1024;

  /** A key of a map is queried less often than a column, so it ranks as if it were larger. */
  private static final int MAP_KEY_SIZE_FACTOR = 8;

  private static final int MAP_SAMPLE_PAGE_ROWS = 512;
  private static final int MAX_MAP_KEY_COUNT = 8;
  private static final int MAX_MAP_KEY_BYTES = 64;

  /** A stored key of a map is in at least one of this many rows. */
  private static final int MAP_KEY_SHARE_DIVISOR = 16;

  /** Bounds the file's directory, and the time that a very wide table takes. */
  private static final int MAX_FIELD_COUNT = 64;

  /** Fields of lower {@code rank} get their share of the budget first. */
  private record Candidate(StoredField field, double sizeBytes, double rank) {}

  private SegmentEncoder() {}

  /** Returns the encoder for the files of a compaction level. */
  public static SegmentSection.Encoder selectEncoder(int level) {
    return level < MIN_LEVEL ? SegmentSection.Encoder.NONE : new SegmentEncoder();
  }

  /** Returns the usual size of a file of {@code level} over that of its pages. */
  public static double getSizeFactor(int level) {
    return level < MIN_LEVEL ? 1 : USUAL_SIZE_FACTOR;
  }

  /** Returns whether {@code file} has a stored segment that this release reads. */
  public static boolean hasSegment(DataFile file) {
    return file.segmentVersion() == VERSION && file.segmentBytes() > 0;
  }

  /** Returns whether an earlier release wrote {@code file}, and this one might add a segment. */
  public static boolean needsConversion(DataFile file) {
    return file.segmentVersion() < VERSION
        && file.level() >= MIN_LEVEL
        && isEligible(file.rowCount(), file.widestColumnBytes());
  }

  @Override
  public int getVersion() {
    return VERSION;
  }

  @Override
  public Optional<SegmentSection.Content> encodeSection(
      FilePages file, ToLongFunction<Column> chunkBytes, int widestColumnBytes) {
    if (!isEligible(file.getRowCount(), widestColumnBytes)) {
      return Optional.empty();
    }
    List<SliceBounds.Bounds> slices = SliceBounds.findSlices(file);
    SectionWriter writer = createWriter(file, slices);
    long totalBytes = file.schema().columns().stream().mapToLong(chunkBytes).sum();
    if (!writer.tryAddRowOrder(slices, (long) (ORDER_BUDGET * totalBytes))) {
      return Optional.empty();
    }
    long budgetBytes = (long) (FIELD_BUDGET * totalBytes);
    long endBytes = writer.getSizeBytes() + budgetBytes;
    listFields(file)
        // A field is seldom smaller here than in its compressed pages.
        .filter(
            field ->
                field.mapKey() != null
                    || chunkBytes.applyAsLong(file.schema().getColumn(field.fieldId()))
                        <= budgetBytes)
        .map(
            field ->
                createCandidate(
                    file.schema(), field, writer.estimateFieldBytes(field, budgetBytes)))
        .sorted(Comparator.comparingDouble(Candidate::rank))
        .limit(MAX_FIELD_COUNT)
        .forEachOrdered(
            candidate -> {
              if (candidate.sizeBytes <= endBytes - writer.getSizeBytes()) {
                writer.tryAddField(candidate.field, endBytes - writer.getSizeBytes());
              }
            });
    return Optional.of(writer.finishSection());
  }

  private static boolean isEligible(long rowCount, int widestColumnBytes) {
    return rowCount >= MIN_ROWS && widestColumnBytes <= MAX_COLUMN_BYTES;
  }

  private static SectionWriter createWriter(FilePages file, List<SliceBounds.Bounds> slices) {
    // A large key interleaves many sessions.
    List<SliceBounds.Bounds> ordinary =
        slices.stream().filter(slice -> !slice.isPartOfKey()).toList();
    int clusterFieldId =
        ordinary.isEmpty()
            ? 0
            : SliceSorter.findClusterFieldId(file, SectionWriter.selectSample(ordinary));
    SliceSorter sorter = new SliceSorter(file, clusterFieldId);
    int excessGapCount =
        SectionWriter.selectSample(slices).stream()
            .mapToInt(slice -> sorter.sortSlice(slice, true).countExcessGaps())
            .sum();
    return new SectionWriter(file, clusterFieldId, excessGapCount <= 0);
  }

  /** Most scans read the partition columns. */
  private static Candidate createCandidate(
      TableSchema schema, StoredField field, double sizeBytes) {
    return new Candidate(
        field,
        sizeBytes,
        schema.partitionFieldIds().contains(field.fieldId())
            ? 0
            : field.mapKey() == null ? sizeBytes : MAP_KEY_SIZE_FACTOR * sizeBytes);
  }

  private static Stream<StoredField> listFields(FilePages file) {
    TableSchema schema = file.schema();
    return schema.columns().stream()
        .filter(column -> !column.isHidden())
        .filter(column -> column.fieldId() != schema.bucketFieldId())
        .filter(column -> column.fieldId() != schema.timeFieldId())
        .flatMap(
            column ->
                switch (column.type().kind()) {
                  case MAP -> listFrequentKeys(file, column);
                  case BINARY -> Stream.empty();
                  default -> Stream.of(StoredField.of(column));
                });
  }

  private static Stream<StoredField> listFrequentKeys(FilePages file, Column column) {
    Multiset<String> keys = TreeMultiset.create();
    int rowCount = 0;
    for (int page :
        SectionWriter.selectSample(IntStream.range(0, file.pages().size()).boxed().toList())) {
      MapVector maps = (MapVector) file.fetchPage(column, page).decodeColumn(0);
      BytesVector text = (BytesVector) KeyOrder.flattenKeys(maps.keys());
      int sampledRowCount = Math.min(maps.size(), MAP_SAMPLE_PAGE_ROWS);
      IntStream.range(0, maps.offsets()[sampledRowCount])
          .filter(entry -> text.getLength(entry) <= MAX_MAP_KEY_BYTES)
          .forEach(entry -> keys.add(text.getString(entry)));
      rowCount += sampledRowCount;
    }
    int minCount = rowCount / MAP_KEY_SHARE_DIVISOR;
    return Multisets.copyHighestCountFirst(keys).entrySet().stream()
        .filter(entry -> entry.getCount() > minCount)
        .limit(MAX_MAP_KEY_COUNT)
        .map(entry -> new StoredField(column.fieldId(), entry.getElement()));
  }
}
