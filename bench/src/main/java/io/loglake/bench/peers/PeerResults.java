package io.loglake.bench.peers;

import io.loglake.bench.common.Benchmarks;
import io.loglake.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The peers' costs and answers on one table, which later runs can reuse.
 *
 * @param table the value of {@link ComparedTable#describeContents}
 * @param outcomesByKey by peer, sort order, shape and a hash of the statements
 */
record PeerResults(String table, Map<String, List<QueryRunner.Outcome>> outcomesByKey) {
  /** Returns the contents of {@code file}, or no results if it is null or missing. */
  static PeerResults readFile(@Nullable Path file, ComparedTable table) throws IOException {
    if (file == null || !Files.exists(file)) {
      return new PeerResults(table.describeContents(), new LinkedHashMap<>());
    }
    PeerResults results = Json.MAPPER.readValue(file.toFile(), PeerResults.class);
    Benchmarks.requireValid(
        results.table.equals(table.describeContents()),
        "--peer-results %s is of another table: expected %s, found %s"
            .formatted(file, table.describeContents(), results.table));
    return results;
  }

  void writeFile(Path file) throws IOException {
    Path temporaryFile = Path.of(file + "." + ProcessHandle.current().pid());
    Json.MAPPER.writeValue(temporaryFile.toFile(), this);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  Optional<List<QueryRunner.Outcome>> findOutcomes(
      PeerSystem peer, PeerSystem.SortOrder order, Shape shape) {
    return Optional.ofNullable(outcomesByKey.get(createKey(peer, order, shape)));
  }

  void putOutcomes(
      PeerSystem peer,
      PeerSystem.SortOrder order,
      Shape shape,
      List<QueryRunner.Outcome> outcomes) {
    outcomesByKey.put(createKey(peer, order, shape), outcomes);
  }

  private static String createKey(PeerSystem peer, PeerSystem.SortOrder order, Shape shape) {
    return "%s %s %s %08x"
        .formatted(
            peer.getLabel(),
            order.getLabel(),
            shape.name(),
            shape.listMeasuredQueries().stream()
                .map(query -> query.peerSql().apply(peer))
                .toList()
                .hashCode());
  }
}
