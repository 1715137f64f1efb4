package io.loglake.ingest.json;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The order in which recent records had their fields. A record may omit any of them. No column has
 * two fields, and the text of each starts with a comma.
 */
final class FieldOrder {
  /** The order is replaced once it has this many fields for each one of a record. */
  private static final int MAX_FIELDS_PER_RECORD_FIELD = 4;

  private List<FieldNames.Field> fields = List.of();

  List<FieldNames.Field> getFields() {
    return fields;
  }

  /** Makes the order cover {@code recordFields}, and still the earlier records if possible. */
  void addRecord(List<FieldNames.Field> recordFields) {
    List<FieldNames.Field> merged = new ArrayList<>(fields);
    int nextIndex = 0;
    for (FieldNames.Field field : recordFields) {
      int index = nextIndex;
      while (index < merged.size() && !merged.get(index).hasSameText(field)) {
        index++;
      }
      if (index == merged.size()) {
        index = nextIndex;
        merged.add(index, field);
      }
      nextIndex = index + 1;
    }
    if (merged.size() <= MAX_FIELDS_PER_RECORD_FIELD * recordFields.size()
        && hasDistinctColumns(merged)) {
      fields = merged;
    } else if (hasDistinctColumns(recordFields)) {
      fields = List.copyOf(recordFields);
    }
  }

  private static boolean hasDistinctColumns(List<FieldNames.Field> fields) {
    Set<ColumnBuffer> columns = new HashSet<>();
    return fields.stream().flatMap(FieldNames.Field::streamColumns).allMatch(columns::add);
  }
}
