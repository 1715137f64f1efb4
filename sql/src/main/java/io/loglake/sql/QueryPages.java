package io.loglake.sql;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.Lists;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.loglake.core.Json;
import io.loglake.sql.QueryRegistry.QuerySummary;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A node's query history as separately compressed pages, which a reader decodes one at a time. */
final class QueryPages {
  private static final int PAGE_QUERY_COUNT = 64;
  private static final int COMPRESSION_LEVEL = 1;

  private QueryPages() {}

  /** A view of a part of a reply, and the size of its JSON. */
  record Page(ByteBuffer frame, int jsonBytes) {
    Stream<QuerySummary> decodeQueries() {
      byte[] compressed = new byte[frame.remaining()];
      frame.get(0, compressed);
      return Stream.of(Json.decode(Zstd.decompress(compressed, jsonBytes), QuerySummary[].class));
    }
  }

  static byte[] encodeQueries(List<QuerySummary> queries) {
    ByteArrayDataOutput reply = ByteStreams.newDataOutput();
    for (List<QuerySummary> page : Lists.partition(queries, PAGE_QUERY_COUNT)) {
      byte[] json = Json.encode(page);
      byte[] frame = Zstd.compress(json, COMPRESSION_LEVEL);
      reply.writeInt(json.length);
      reply.writeInt(frame.length);
      reply.write(frame);
    }
    return reply.toByteArray();
  }

  static List<Page> splitPages(byte[] reply) {
    List<Page> pages = new ArrayList<>();
    for (ByteBuffer input = ByteBuffer.wrap(reply); input.hasRemaining(); ) {
      int jsonBytes = input.getInt();
      int frameBytes = input.getInt();
      pages.add(new Page(input.slice(input.position(), frameBytes), jsonBytes));
      input.position(input.position() + frameBytes);
    }
    return pages;
  }
}
