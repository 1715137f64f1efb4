package io.loglake.importer.parquet;

import io.loglake.core.table.FieldPath;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * A node of a Parquet schema.
 *
 * @param definitionLevel the least definition level at which this field has a value
 * @param repetitionLevel the number of repeated fields from the root through this one
 * @param firstLeafIndex the index of the first column chunk of this field
 */
record ParquetField(
    SchemaElement element,
    int definitionLevel,
    int repetitionLevel,
    int firstLeafIndex,
    List<ParquetField> children) {
  private static final int MAX_DEPTH = 64;

  /** Returns the root of the tree that {@code elements} list in depth-first order. */
  static ParquetField parseSchema(List<SchemaElement> elements) {
    return parseField(elements.iterator(), null, 0, new AtomicInteger());
  }

  private static ParquetField parseField(
      Iterator<SchemaElement> elements,
      @Nullable ParquetField parent,
      int depth,
      AtomicInteger leafCount) {
    if (depth > MAX_DEPTH) {
      throw new InvalidParquetException(
          "a Parquet schema can be nested at most %d levels deep".formatted(MAX_DEPTH));
    }
    if (!elements.hasNext()) {
      throw new InvalidParquetException("the footer is corrupt: the schema is incomplete");
    }
    SchemaElement element = elements.next();
    FieldRepetitionType repetition =
        Objects.requireNonNullElse(element.getRepetition_type(), FieldRepetitionType.REQUIRED);
    ParquetField field =
        parent == null
            ? new ParquetField(element, 0, 0, 0, new ArrayList<>())
            : new ParquetField(
                element,
                parent.definitionLevel + (repetition == FieldRepetitionType.REQUIRED ? 0 : 1),
                parent.repetitionLevel + (repetition == FieldRepetitionType.REPEATED ? 1 : 0),
                leafCount.get(),
                new ArrayList<>());
    if (element.getNum_children() <= 0) {
      if (!element.isSetType() || parent == null) {
        throw new InvalidParquetException(
            "the schema has a group without fields: " + element.getName());
      }
      leafCount.incrementAndGet();
    }
    for (int index = 0; index < element.getNum_children(); index++) {
      field.children.add(parseField(elements, field, depth + 1, leafCount));
    }
    return field;
  }

  String getName() {
    return element.getName();
  }

  boolean isLeaf() {
    return children.isEmpty();
  }

  boolean isRepeated() {
    return element.getRepetition_type() == FieldRepetitionType.REPEATED;
  }

  /** Returns whether the only child is a repeated group of a scalar key and a value. */
  boolean isMap() {
    boolean isAnnotated =
        element.getConverted_type() == ConvertedType.MAP
            || element.getConverted_type() == ConvertedType.MAP_KEY_VALUE
            || (element.isSetLogicalType() && element.getLogicalType().isSetMAP());
    if (!isAnnotated || !hasOneRepeatedChild()) {
      return false;
    }
    List<ParquetField> entryFields = children.getFirst().children;
    return entryFields.size() == 2
        && entryFields.getFirst().isLeaf()
        && !entryFields.getFirst().isRepeated();
  }

  boolean isList() {
    return hasOneRepeatedChild()
        && (element.getConverted_type() == ConvertedType.LIST
            || (element.isSetLogicalType() && element.getLogicalType().isSetLIST()));
  }

  /** Returns the element of a list. In the legacy layouts, that is the repeated field itself. */
  ParquetField getListElement() {
    ParquetField repeated = children.getFirst();
    boolean isLegacy =
        repeated.children.size() != 1
            || repeated.hasOneRepeatedChild()
            || repeated.getName().equals("array")
            || repeated.getName().equals(getName() + "_tuple");
    return isLegacy ? repeated : repeated.children.getFirst();
  }

  /** Returns the element of a list, the value of a map or the field of a struct at {@code step}. */
  @Nullable ParquetField findChild(FieldPath.Step step) {
    if (isRepeated() || isList()) {
      return step instanceof FieldPath.Element
          ? (isRepeated() ? this : getListElement()).removeRepetition()
          : null;
    }
    if (!(step instanceof FieldPath.Key(String name))) {
      return null;
    }
    return isMap()
        ? children.getFirst().children.getLast()
        : children.reversed().stream()
            .filter(child -> child.getName().equals(name))
            .findFirst()
            .orElse(null);
  }

  /** Returns one element of a repeated field as a field of its own. */
  private ParquetField removeRepetition() {
    return new ParquetField(
        element.deepCopy().setRepetition_type(FieldRepetitionType.OPTIONAL),
        definitionLevel,
        repetitionLevel,
        firstLeafIndex,
        children);
  }

  List<ParquetField> listLeaves() {
    return isLeaf()
        ? List.of(this)
        : children.stream().flatMap(child -> child.listLeaves().stream()).toList();
  }

  /** Returns the index after the last column chunk of this field. */
  int getEndLeafIndex() {
    return isLeaf() ? firstLeafIndex + 1 : children.getLast().getEndLeafIndex();
  }

  private boolean hasOneRepeatedChild() {
    return children.size() == 1 && children.getFirst().isRepeated();
  }
}
