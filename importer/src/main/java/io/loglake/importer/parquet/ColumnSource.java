package io.loglake.importer.parquet;

import io.loglake.core.table.FieldPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The location of a column's value in a top-level field.
 *
 * @param fieldSteps lead through the field's structs, lists and maps
 * @param textSteps lead from there through JSON text
 * @param acceptsPlainText whether other text is the value itself, because the field has the
 *     column's name too
 */
record ColumnSource(
    List<FieldPath.Step> fieldSteps, List<FieldPath.Step> textSteps, boolean acceptsPlainText) {
  static final ColumnSource WHOLE_FIELD = new ColumnSource(List.of(), List.of(), false);

  /** Returns null if no row of {@code field} can have a value at {@code steps}. */
  static @Nullable ColumnSource resolveSteps(
      ParquetField field, List<FieldPath.Step> steps, boolean hasColumnName) {
    ParquetField node = field;
    for (int index = 0; index < steps.size(); index++) {
      ScalarType.checkAnnotation(node);
      if (node.isLeaf() && !node.isRepeated()) {
        ScalarType.Kind kind = ScalarType.of(node.element()).kind();
        boolean isTopLevelText = kind == ScalarType.Kind.TEXT && index == 0;
        return kind == ScalarType.Kind.JSON || isTopLevelText
            ? new ColumnSource(
                steps.subList(0, index),
                steps.subList(index, steps.size()),
                isTopLevelText && hasColumnName)
            : null;
      }
      node = node.findChild(steps.get(index));
      if (node == null) {
        return null;
      }
    }
    ScalarType.checkSupported(node);
    return new ColumnSource(steps, List.of(), false);
  }
}
