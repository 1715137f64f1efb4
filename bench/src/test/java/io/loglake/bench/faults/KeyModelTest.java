package io.loglake.bench.faults;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.bench.faults.KeyModel.Change;
import io.loglake.bench.faults.KeyModel.Row;
import io.loglake.bench.faults.KeyModel.Rule;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class KeyModelTest {
  private final TestRecord.Generator generator = new TestRecord.Generator(1, 0, 1000);
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @EnumSource
  void keepsOneRecordOfEachKeyBelowTheOffsets(Rule rule) {
    var model = new KeyModel(rule, generator);
    Map<Integer, Long> nextOffsets = new HashMap<>();
    List<Change> changes = sendChanges(model, 0, 2000, nextOffsets);
    sendChanges(model, 2000, 2100, new HashMap<>(nextOffsets));
    List<Long> versions =
        changes.stream()
            .filter(change -> !change.isRejected())
            .collect(groupingBy(change -> change.values().id()))
            .values()
            .stream()
            .map(
                group ->
                    switch (rule) {
                      case FIRST_RECORD -> group.getFirst();
                      case LAST_RECORD -> group.getLast();
                      case LARGEST_VERSION ->
                          Collections.max(group, Comparator.comparingLong(Change::version));
                    })
            .filter(change -> !change.isDeletion())
            .map(Change::version)
            .toList();

    assertThat(changes.stream().map(Change::version)).doesNotHaveDuplicates();
    assertThat(versions).hasSizeBetween(900, 1500);
    assertThat(model.computeContent(nextOffsets, Map.of(versions.getFirst(), -1L)).rows())
        .map(Row::version)
        .containsExactlyInAnyOrderElementsOf(versions.subList(1, versions.size()));
  }

  @Test
  void knowsNoSnapshotThatMayHaveAnUnacknowledgedRecord() {
    var model = new KeyModel(Rule.LAST_RECORD, generator);
    Map<Integer, Long> nextOffsets = new HashMap<>();
    sendChanges(model, 0, 100, nextOffsets);
    Change unacknowledged = model.addChange(100, random);

    assertThat(model.computeContent(nextOffsets, Map.of()).recordCount()).isEqualTo(100);
    nextOffsets.merge(unacknowledged.partition(), 1L, Long::sum);
    assertThat(model.computeContent(nextOffsets, Map.of())).isNull();
  }

  private List<Change> sendChanges(
      KeyModel model, long firstId, long endId, Map<Integer, Long> nextOffsets) {
    List<Change> changes =
        LongStream.range(firstId, endId).mapToObj(id -> model.addChange(id, random)).toList();
    changes.forEach(
        change ->
            change.offset().complete(nextOffsets.merge(change.partition(), 1L, Long::sum) - 1));
    return changes;
  }
}
