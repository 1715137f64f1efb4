package io.loglake.workload;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.core.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Collects events into one unsorted batch of {@link EventSchema#TABLE_SCHEMA}. Not thread-safe. */
public final class EventBatchBuilder {
  private static final int URL_COLUMN = 8;
  private static final int PROPERTIES_COLUMN = 17;
  private static final Map<Integer, BytesVector> DICTIONARY_BY_COLUMN =
      Map.of(
          2,
          createDictionary(EventSchema.EVENT_TYPES),
          6,
          createDictionary(EventSchema.CHANNELS),
          7,
          createDictionary(EventSchema.PAGES),
          12,
          createDictionary(EventSchema.PLATFORMS),
          13,
          createDictionary(EventSchema.APP_VERSIONS),
          14,
          createDictionary(EventSchema.REGIONS));
  private static final BytesVector PROPERTY_KEYS = createDictionary(EventSchema.PROPERTY_KEYS);
  private static final BytesVector PROPERTY_VALUES = createDictionary(EventSchema.PROPERTY_VALUES);

  private final long[][] numbers;
  private final VectorBuilder urls = new VectorBuilder(DataType.VARCHAR);
  private final AsciiBuffer buffer = new AsciiBuffer();
  private final int[] propertyOffsets;
  private final int[] propertyKeys;
  private final int[] propertyValues;
  private int rowCount;
  private long lastSessionIndex;

  public EventBatchBuilder(int maxRowCount) {
    numbers = new long[EventSchema.TABLE_SCHEMA.columns().size()][];
    Arrays.setAll(
        numbers,
        column -> new long[column == URL_COLUMN || column == PROPERTIES_COLUMN ? 0 : maxRowCount]);
    propertyOffsets = new int[maxRowCount + 1];
    propertyKeys = new int[maxRowCount * PROPERTY_KEYS.size()];
    propertyValues = new int[propertyKeys.length];
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Appends the current event of {@code event} with the given hidden column values. */
  public void appendEvent(Session event, int sourcePartition, long sourceOffset) {
    int row = rowCount++;
    int pageIndex = event.getPageIndex();
    int itemId = event.getItemId();
    numbers[0][row] = event.getEventId();
    numbers[1][row] = event.getEventTimeMillis();
    numbers[2][row] = event.getEventTypeIndex();
    setSessionColumns(event, row);
    numbers[7][row] = pageIndex;
    numbers[9][row] = itemId;
    numbers[10][row] = Session.getShopId(itemId);
    numbers[11][row] = Session.getCategoryId(itemId);
    numbers[15][row] = event.getDurationMillis();
    numbers[16][row] = event.getAmountCents();
    numbers[18][row] = sourcePartition;
    numbers[19][row] = sourceOffset;
    numbers[20][row] = event.getArrivalMillis();
    buffer.clear();
    event.appendUrl(buffer, pageIndex, itemId);
    buffer.copyTo(urls);
    int entry = propertyOffsets[row];
    for (int index = 0, count = event.getPropertyCount(); index < count; index++) {
      propertyKeys[entry] = index;
      propertyValues[entry++] = event.getPropertyValueIndex(index);
    }
    propertyOffsets[rowCount] = entry;
  }

  private void setSessionColumns(Session event, int row) {
    numbers[3][row] = event.getUserId();
    numbers[4][row] = event.getSessionId();
    numbers[6][row] = event.getChannelIndex();
    // A Zipf draw takes an exponential, which the previous row of the same session has computed.
    boolean isSameSession = row > 0 && event.getSessionIndex() == lastSessionIndex;
    numbers[5][row] = isSameSession ? numbers[5][row - 1] : event.getCampaignId();
    numbers[12][row] = isSameSession ? numbers[12][row - 1] : event.getPlatformIndex();
    numbers[13][row] = isSameSession ? numbers[13][row - 1] : event.getAppVersionIndex();
    numbers[14][row] = isSameSession ? numbers[14][row - 1] : event.getRegionIndex();
    lastSessionIndex = event.getSessionIndex();
  }

  public Batch build() {
    return new Batch(
        IntStream.range(0, numbers.length).mapToObj(this::buildColumn).toList(), rowCount);
  }

  private ColumnVector buildColumn(int column) {
    if (column == URL_COLUMN) {
      return urls.build();
    }
    if (column == PROPERTIES_COLUMN) {
      int entryCount = propertyOffsets[rowCount];
      return new MapVector(
          propertyOffsets,
          new DictionaryVector(propertyKeys, PROPERTY_KEYS, entryCount),
          new DictionaryVector(propertyValues, PROPERTY_VALUES, entryCount),
          null,
          rowCount);
    }
    long[] values = numbers[column];
    BytesVector dictionary = DICTIONARY_BY_COLUMN.get(column);
    if (dictionary != null) {
      int[] codes = new int[rowCount];
      for (int row = 0; row < rowCount; row++) {
        codes[row] = (int) values[row];
      }
      return new DictionaryVector(codes, dictionary, rowCount);
    }
    boolean[] nulls = new boolean[rowCount];
    boolean hasNull = false;
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = values[row] == Session.NULL;
      hasNull |= nulls[row];
    }
    return new LongVector(values, hasNull ? nulls : null, rowCount);
  }

  private static BytesVector createDictionary(List<String> values) {
    return (BytesVector) Vectors.createVector(DataType.VARCHAR, values);
  }
}
