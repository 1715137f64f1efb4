package io.loglake.ingest.fetch;

import static io.loglake.ingest.fetch.BatchFetcherTest.fetchBaseOffsets;
import static io.loglake.ingest.fetch.BatchFetcherTest.parseLog;
import static io.loglake.ingest.fetch.BatchFetcherTest.waitForResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.SourcePosition;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Without topic ids, a re-created topic is served on the same connection, in the same epoch. */
class RecreatedTopicTest {
  private final List<FakeBroker> brokers = new CopyOnWriteArrayList<>();

  @BeforeEach
  void startBroker() throws IOException {
    brokers.add(new FakeBroker(brokers));
    brokers.getFirst().log = parseLog("0:a 1:b");
  }

  @AfterEach
  void stopBroker() throws IOException {
    brokers.getFirst().close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0:w 1:x 2:y 3:z", "0:wx 2:y", "0:w 1:xyz"})
  void reportsALongerLogOfAnotherTopic(String newLog) {
    try (BatchFetcher fetcher = startFetcher()) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L, 1L);

      brokers.getFirst().log = parseLog(newLog);

      assertThat(waitForResult(fetcher, _ -> true)).isInstanceOf(FetchResult.Diverged.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"0:a 1:b 2:c 3:d, 0", "2:c 3:d, 2"})
  void continuesInTheSameTopic(String log, long logStartOffset) {
    try (BatchFetcher fetcher = startFetcher()) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L, 1L);

      brokers.getFirst().logStartOffset = logStartOffset;
      brokers.getFirst().log = parseLog(log);

      assertThat(fetchBaseOffsets(fetcher)).containsExactly(2L, 3L);
    }
  }

  private BatchFetcher startFetcher() {
    var fetcher =
        new BatchFetcher(
            Map.of("bootstrap.servers", brokers.getFirst().getAddress()),
            FakeBroker.TOPIC,
            Uuid.ZERO_UUID,
            false,
            _ -> {},
            () -> {});
    fetcher.startPartition(0, new SourcePosition("", 0, -1));
    return fetcher;
  }
}
