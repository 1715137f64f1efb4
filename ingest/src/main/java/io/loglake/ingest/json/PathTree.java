package io.loglake.ingest.json;

import io.loglake.core.table.FieldPath;
import io.loglake.core.type.TypeKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns whose {@link FieldPath} ends at, or passes through, one value of a record. */
final class PathTree {
  private final List<ColumnBuffer> columns = new ArrayList<>();
  private final List<ColumnBuffer> subtreeColumns = new ArrayList<>();
  private final List<Child> fields = new ArrayList<>();
  private final Map<Integer, PathTree> elements = new HashMap<>();

  @SuppressWarnings("ArrayRecordComponent") // Names are compared with the scanner's bytes.
  private record Child(byte[] name, PathTree tree) {}

  /** Returns the trees of {@code columns} by the name of a top-level field. */
  static Map<String, PathTree> buildTrees(List<ColumnBuffer> columns) {
    Map<String, PathTree> trees = new HashMap<>();
    for (ColumnBuffer column : columns) {
      if (column.column.path() instanceof String path) {
        List<FieldPath.Step> steps = FieldPath.parse(path).steps();
        PathTree tree =
            trees.computeIfAbsent(((FieldPath.Key) steps.getFirst()).name(), _ -> new PathTree());
        for (FieldPath.Step step : steps.subList(1, steps.size())) {
          tree.subtreeColumns.add(column);
          tree = tree.addChild(step);
        }
        tree.addColumn(column);
      }
    }
    return trees;
  }

  Stream<ColumnBuffer> streamColumns() {
    return subtreeColumns.stream();
  }

  boolean isEndOfPath() {
    return !columns.isEmpty();
  }

  @Nullable PathTree findElement(int index) {
    return elements.get(index);
  }

  /** The last duplicate of a key wins, also for the descendants that it lacks. */
  void clearRow(int row) {
    for (ColumnBuffer column : subtreeColumns) {
      column.clearRows(row, row + 1);
      column.hasPathValue = false;
    }
  }

  private void addColumn(ColumnBuffer column) {
    columns.add(column);
    subtreeColumns.add(column);
  }

  /**
   * Reads the value after any whitespace at {@code position} into {@code row}, and returns its end.
   */
  int readValue(JsonScanner scanner, ValueReader reader, int row, int position) {
    int start = scanner.skipWhitespace(position);
    int end = start;
    clearRow(row);
    for (ColumnBuffer column : columns) {
      column.hasPathValue = true;
      end = reader.readValue(column, row, scanner.bytes, start);
      if (column.kind == TypeKind.VARCHAR || column.kind == TypeKind.MAP) {
        reader.consumePathBytes(end - start);
      }
    }
    if (scanner.bytes[start] == '{' && !fields.isEmpty()) {
      return readChildren(scanner, reader, row, start, '}');
    }
    if (scanner.bytes[start] == '[' && !elements.isEmpty()) {
      return readChildren(scanner, reader, row, start, ']');
    }
    return columns.isEmpty() ? scanner.skipValue(start) : end;
  }

  private int readChildren(
      JsonScanner scanner, ValueReader reader, int row, int start, char closer) {
    int position = scanner.skipWhitespace(start + 1);
    for (int index = 0; scanner.bytes[position] != closer; index++) {
      position = index == 0 ? position : scanner.skipPunctuation(position, ',');
      if (closer == '}') {
        position = scanner.skipPunctuation(scanner.scanString(position), ':');
      }
      PathTree child = closer == '}' ? findField(scanner) : elements.get(index);
      position =
          scanner.skipWhitespace(
              child == null
                  ? scanner.skipValue(position)
                  : child.readValue(scanner, reader, row, position));
    }
    return position + 1;
  }

  /** Returns the child whose name {@code scanner} scanned last. */
  private @Nullable PathTree findField(JsonScanner scanner) {
    return findField(scanner.stringBytes, scanner.stringStart, scanner.stringLength);
  }

  @Nullable PathTree findField(byte[] bytes, int start, int length) {
    for (Child field : fields) {
      if (Arrays.equals(field.name, 0, field.name.length, bytes, start, start + length)) {
        return field.tree;
      }
    }
    return null;
  }

  private PathTree addChild(FieldPath.Step step) {
    if (step instanceof FieldPath.Element element) {
      return elements.computeIfAbsent(element.index(), _ -> new PathTree());
    }
    byte[] name = ((FieldPath.Key) step).name().getBytes(StandardCharsets.UTF_8);
    PathTree tree = findField(name, 0, name.length);
    if (tree == null) {
      tree = new PathTree();
      fields.add(new Child(name, tree));
    }
    return tree;
  }
}
