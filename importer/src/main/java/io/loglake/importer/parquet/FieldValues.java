package io.loglake.importer.parquet;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Some rows of one field. It assembles a row from the leaves as JSON. Not thread-safe. */
final class FieldValues {
  private final ParquetField field;
  private final List<LeafValues> leaves;

  /** The next slot of each leaf. */
  private final int[] slots;

  FieldValues(ParquetField field, List<LeafValues> leaves) {
    this.field = field;
    this.leaves = leaves;
    slots = new int[leaves.size()];
  }

  ParquetField getField() {
    return field;
  }

  List<LeafValues> getLeaves() {
    return leaves;
  }

  int getRowCount() {
    return leaves.getFirst().getRowCount();
  }

  /** With {@code parsesText}, a text field that holds a JSON object or array is written as one. */
  void writeRow(JsonGenerator json, int row, boolean parsesText) throws IOException {
    Arrays.setAll(slots, leaf -> leaves.get(leaf).rowStarts()[row]);
    if (field.isLeaf() && !field.isRepeated()) {
      ScalarJson.writeValue(json, leaves.getFirst(), row, parsesText);
    } else {
      writeField(json, field);
    }
  }

  private void writeField(JsonGenerator json, ParquetField node) throws IOException {
    if (node.isRepeated()) {
      writeArray(json, node, node);
    } else if (trySkipAbsent(node)) {
      json.writeNull();
    } else {
      writePresentValue(json, node);
    }
  }

  private void writePresentValue(JsonGenerator json, ParquetField node) throws IOException {
    if (node.isLeaf()) {
      int leaf = getFirstLeaf(node);
      ScalarJson.writeValue(json, leaves.get(leaf), slots[leaf]++, false);
    } else if (node.isList()) {
      writeArray(json, node.children().getFirst(), node.getListElement());
    } else if (node.isMap()) {
      writeMap(json, node.children().getFirst());
    } else {
      json.writeStartObject();
      for (ParquetField child : node.children()) {
        json.writeFieldName(child.getName());
        writeField(json, child);
      }
      json.writeEndObject();
    }
  }

  private void writeArray(JsonGenerator json, ParquetField repeated, ParquetField element)
      throws IOException {
    json.writeStartArray();
    for (boolean hasNext = !trySkipAbsent(repeated); hasNext; hasNext = hasRepetition(repeated)) {
      if (element.isRepeated()) {
        writePresentValue(json, element);
      } else {
        writeField(json, element);
      }
    }
    json.writeEndArray();
  }

  private void writeMap(JsonGenerator json, ParquetField entry) throws IOException {
    int keyLeaf = getFirstLeaf(entry);
    json.writeStartObject();
    for (boolean hasNext = !trySkipAbsent(entry); hasNext; hasNext = hasRepetition(entry)) {
      json.writeFieldName(ScalarJson.formatKey(leaves.get(keyLeaf), slots[keyLeaf]++));
      writeField(json, entry.children().getLast());
    }
    json.writeEndObject();
  }

  /** A NULL or an empty list takes one slot in each of its leaves. */
  private boolean trySkipAbsent(ParquetField node) {
    int firstLeaf = getFirstLeaf(node);
    if (leaves.get(firstLeaf).definitionLevels()[slots[firstLeaf]] >= node.definitionLevel()) {
      return false;
    }
    for (int leaf = firstLeaf; leaf < node.getEndLeafIndex() - field.firstLeafIndex(); leaf++) {
      slots[leaf]++;
    }
    return true;
  }

  private boolean hasRepetition(ParquetField repeated) {
    LeafValues leaf = leaves.get(getFirstLeaf(repeated));
    int slot = slots[getFirstLeaf(repeated)];
    return slot < leaf.values().size()
        && leaf.repetitionLevels()[slot] >= repeated.repetitionLevel();
  }

  private int getFirstLeaf(ParquetField node) {
    return node.firstLeafIndex() - field.firstLeafIndex();
  }
}
