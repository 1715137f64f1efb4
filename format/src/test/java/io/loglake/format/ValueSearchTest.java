package io.loglake.format;

import static io.loglake.core.Futures.await;
import static io.loglake.core.storage.ObjectStore.ReadPriority.SCAN;
import static io.loglake.format.RandomTable.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ValueSearchTest {
  @Test
  void findsEveryMatchingRowOfRandomTables() {
    List<SecondaryIndexes> allIndexes = new ArrayList<>();
    for (int index = 0; index < Integer.getInteger("seedCount", 12); index++) {
      long seed = RandomTable.FIRST_CLUSTERED_SEED + index;
      RandomTable table = DataFileTest.createTable(seed);
      EncodedFile encoded = DataFileTest.writeFile(table, seed);
      MemoryObjectStore store = new MemoryObjectStore();
      await(store.writeObject(encoded.file().path(), encoded.content()));
      DataFileReader reader = await(DataFileReader.open(store, encoded.file(), SCAN));
      SecondaryIndexes indexes = reader.getSecondaryIndexes();
      allIndexes.add(indexes);
      assertThat(
              Stream.concat(
                      indexes.partitionIndexes().stream().map(PartitionIndex::file),
                      indexes.idColumns().stream().map(IdColumn::index))
                  .filter(Objects::nonNull)
                  .mapToLong(EmbeddedFile::sizeBytes)
                  .sum())
          .isLessThan(indexes.chunksEndOffset() * 7 / 100);
      Random random = new Random(seed);
      for (Column column : table.schema.columns()) {
        for (int attempt = 0; attempt < 20 && ValueSearch.isSearchable(column.type()); attempt++) {
          verifyRandomSearch(table, reader, column, random);
        }
      }
    }
    assertThat(allIndexes).flatMap(SecondaryIndexes::partitionIndexes).isNotEmpty();
    assertThat(allIndexes)
        .flatMap(SecondaryIndexes::idColumns)
        .anyMatch(column -> column.index() == null)
        .anyMatch(column -> column.index() != null);
  }

  private static void verifyRandomSearch(
      RandomTable table, DataFileReader reader, Column column, Random random) {
    int columnIndex = table.schema.getColumnIndex(column.fieldId());
    List<Object> sample = table.sortedRows.get(random.nextInt(table.sortedRows.size()));
    ValueSearch search = new ValueSearch(column, Collections.singleton(sample.get(columnIndex)));
    // Without an index, a search reads the whole column.
    if (!search.isSupported(reader.getSecondaryIndexes()) && random.nextInt(50) > 0) {
      return;
    }
    int bucket = RandomTable.computeBucket(sample);
    BucketRange buckets =
        new BucketRange(
            random.nextInt(bucket + 1), 1 + random.nextInt(bucket, Buckets.BUCKET_COUNT));
    Predicate<List<Object>> hasValue =
        row -> Objects.equals(row.get(columnIndex), sample.get(columnIndex));
    List<List<Object>> expectedRows =
        table.sortedRows.stream()
            .filter(hasValue)
            .filter(row -> buckets.contains(RandomTable.computeBucket(row)))
            .toList();

    MatchedRows candidates =
        await(search.findCandidates(reader, Shard.of(buckets), SCAN)).getFirst();
    MatchedRows matches = search.verifyCandidates(candidates, Long.MAX_VALUE, SCAN, Futures::await);

    Batch batch =
        await(matches.fetchRows(table.schema.columns(), matches.getRows(), SCAN)).decodeBatch();
    assertThat(formatRows(Vectors.toRows(table.types, batch).stream().filter(hasValue).toList()))
        .isEqualTo(formatRows(expectedRows));
  }
}
