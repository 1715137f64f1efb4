package io.loglake.iceberg;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/** Removes dropped columns, whose values stay in the stored files, from a served file. */
final class DroppedColumns {
  private DroppedColumns() {}

  static Set<Integer> listFieldIds(TableDefinition table) {
    return table.schema().columns().stream()
        .filter(Column::isDropped)
        .map(Column::fieldId)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Removes the top-level columns that have {@code fieldIds} from a footer. */
  static void removeColumns(FileMetaData metadata, Set<Integer> fieldIds) {
    Iterator<SchemaElement> elements = metadata.getSchema().iterator();
    SchemaElement root = elements.next();
    List<SchemaElement> schema = new ArrayList<>(List.of(root));
    BitSet removedLeaves = new BitSet();
    int leafCount = 0;
    while (elements.hasNext()) {
      List<SchemaElement> column = takeSubtree(elements);
      int firstLeaf = leafCount;
      leafCount += (int) column.stream().filter(SchemaElement::isSetType).count();
      if (fieldIds.contains(column.getFirst().getField_id())) {
        removedLeaves.set(firstLeaf, leafCount);
        root.setNum_children(root.getNum_children() - 1);
      } else {
        schema.addAll(column);
      }
    }
    metadata.setSchema(schema);
    if (metadata.isSetColumn_orders()) {
      metadata.setColumn_orders(removeElements(metadata.getColumn_orders(), removedLeaves));
    }
    for (RowGroup rowGroup : metadata.getRow_groups()) {
      rowGroup.setColumns(removeElements(rowGroup.getColumns(), removedLeaves));
      // These refer to the former column indexes and chunks.
      rowGroup.unsetSorting_columns();
      rowGroup.unsetFile_offset();
      rowGroup.unsetTotal_compressed_size();
    }
  }

  /**
   * Returns the bytes that {@code metadata} does not refer to, after the leading magic number. They
   * include the secondary indexes, which have copies of columns.
   */
  static RangeSet<Long> findUnreferencedBytes(FileMetaData metadata) {
    List<Range<Long>> ranges = new ArrayList<>(List.of(Range.lessThan((long) Integer.BYTES)));
    for (RowGroup rowGroup : metadata.getRow_groups()) {
      for (ColumnChunk chunk : rowGroup.getColumns()) {
        ColumnMetaData pages = chunk.getMeta_data();
        ranges.add(
            createRange(
                pages.getDictionary_page_offset() > 0
                    ? pages.getDictionary_page_offset()
                    : pages.getData_page_offset(),
                pages.getTotal_compressed_size()));
        ranges.add(createRange(chunk.getOffset_index_offset(), chunk.getOffset_index_length()));
        ranges.add(createRange(chunk.getColumn_index_offset(), chunk.getColumn_index_length()));
      }
    }
    return ImmutableRangeSet.unionOf(ranges).complement();
  }

  private static Range<Long> createRange(long offset, long length) {
    return Range.closedOpen(offset, offset + length);
  }

  private static List<SchemaElement> takeSubtree(Iterator<SchemaElement> elements) {
    List<SchemaElement> subtree = new ArrayList<>(List.of(elements.next()));
    for (int index = 0; index < subtree.getFirst().getNum_children(); index++) {
      subtree.addAll(takeSubtree(elements));
    }
    return subtree;
  }

  private static <T> List<T> removeElements(List<T> elements, BitSet indexes) {
    return IntStream.range(0, elements.size())
        .filter(index -> !indexes.get(index))
        .mapToObj(elements::get)
        .toList();
  }
}
