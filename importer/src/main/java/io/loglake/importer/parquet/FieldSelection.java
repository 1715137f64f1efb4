package io.loglake.importer.parquet;

import com.fasterxml.jackson.core.JsonGenerationException;
import io.loglake.core.table.FieldPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Selects the values at one step of a PATH from a struct, a list or a map, in their own type. */
final class FieldSelection {
  private static final int ABSENT = -1;

  private FieldSelection() {}

  /** {@link ParquetField#findChild} must accept {@code step}. A row without the child is NULL. */
  static FieldValues selectChild(FieldValues parent, FieldPath.Step step) {
    ParquetField field = parent.getField();
    ParquetField child = Objects.requireNonNull(field.findChild(step));
    List<LeafValues> leaves =
        parent
            .getLeaves()
            .subList(
                child.firstLeafIndex() - field.firstLeafIndex(),
                child.getEndLeafIndex() - field.firstLeafIndex());
    if (!field.isRepeated() && !field.isList() && !field.isMap()) {
      return new FieldValues(child, leaves);
    }
    ParquetField repeated = field.isRepeated() ? field : field.children().getFirst();
    int[] indexes =
        IntStream.range(0, parent.getRowCount())
            .map(
                row ->
                    step instanceof FieldPath.Element element
                        ? element.index()
                        : findKey(parent.getLeaves().getFirst(), row, (FieldPath.Key) step))
            .toArray();
    List<LeafValues> selected = new ArrayList<>();
    leaves.forEach(leaf -> selected.add(selectElements(leaf, repeated, indexes)));
    return new FieldValues(child, selected);
  }

  /** Returns the index of the last entry of a row's map that has {@code key}. */
  private static int findKey(LeafValues keys, int row, FieldPath.Key key) {
    int start = keys.rowStarts()[row];
    for (int slot = keys.rowStarts()[row + 1] - 1; slot >= start; slot--) {
      try {
        if (!keys.values().isNull(slot) && ScalarJson.formatValue(keys, slot).equals(key.name())) {
          return slot - start;
        }
      } catch (JsonGenerationException _) {
        // A key without a text form equals no name.
      }
    }
    return ABSENT;
  }

  /** Keeps the slots of each row's element at {@code indexes}, or one NULL slot if it has none. */
  private static LeafValues selectElements(LeafValues leaf, ParquetField repeated, int[] indexes) {
    int[] rowStarts = new int[indexes.length + 1];
    int[] slots = new int[leaf.values().size()];
    byte[] definitionLevels = new byte[slots.length];
    byte[] repetitionLevels = new byte[slots.length];
    int count = 0;
    for (int row = 0; row < indexes.length; row++) {
      int start = leaf.rowStarts()[row];
      int index = 0;
      for (int slot = start; slot < leaf.rowStarts()[row + 1]; slot++) {
        index +=
            slot > start && leaf.repetitionLevels()[slot] <= repeated.repetitionLevel() ? 1 : 0;
        if (index == indexes[row] && leaf.definitionLevels()[slot] >= repeated.definitionLevel()) {
          definitionLevels[count] = leaf.definitionLevels()[slot];
          repetitionLevels[count] = leaf.repetitionLevels()[slot];
          slots[count++] = slot;
        }
      }
      if (count == rowStarts[row]) {
        slots[count++] = ABSENT;
      }
      rowStarts[row + 1] = count;
    }
    return new LeafValues(
        leaf.type(),
        rowStarts,
        definitionLevels,
        repetitionLevels,
        leaf.values().gather(slots, count));
  }
}
