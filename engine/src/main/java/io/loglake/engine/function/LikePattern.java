package io.loglake.engine.function;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.Cancellation;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A LIKE pattern that is matched on UTF-8 bytes. */
public final class LikePattern {
  /** Stands for {@code _} in a segment; valid UTF-8 never contains this byte. */
  private static final byte ANY_CHARACTER = (byte) 0xFF;

  /**
   * The parts between percent signs. The first is anchored at the start and the last at the end.
   */
  private final byte[][] segments;

  private final boolean hasAnyCharacter;
  private final List<String> literalRuns = new ArrayList<>();

  /** The longest run of literal bytes, which every match contains. */
  private byte[] requiredBytes = new byte[0];

  /** With {@code ignoresCase}, the pattern matches text that the caller has made lower case. */
  LikePattern(String pattern, String escape, boolean ignoresCase) {
    int escapeCodePoint = parseEscape(escape);
    List<byte[]> parts = new ArrayList<>();
    ByteArrayOutputStream segment = new ByteArrayOutputStream();
    ByteArrayOutputStream literalRun = new ByteArrayOutputStream();
    boolean hasUnderscore = false;
    boolean isEscaped = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      if (!isEscaped && codePoint == escapeCodePoint) {
        isEscaped = true;
        continue;
      }
      if (isEscaped || (codePoint != '%' && codePoint != '_')) {
        byte[] bytes =
            Character.toString(ignoresCase ? Character.toLowerCase(codePoint) : codePoint)
                .getBytes(StandardCharsets.UTF_8);
        segment.writeBytes(bytes);
        literalRun.writeBytes(bytes);
      } else if (codePoint == '_') {
        finishLiteralRun(literalRun);
        segment.write(ANY_CHARACTER);
        hasUnderscore = true;
      } else {
        finishLiteralRun(literalRun);
        if (parts.isEmpty() || segment.size() > 0) {
          parts.add(segment.toByteArray());
        }
        segment.reset();
      }
      isEscaped = false;
    }
    if (isEscaped) {
      throw Kernels.createArgumentError(
          "LIKE pattern must not end with its escape character: \"%s\"", pattern);
    }
    finishLiteralRun(literalRun);
    parts.add(segment.toByteArray());
    segments = parts.toArray(byte[][]::new);
    hasAnyCharacter = hasUnderscore;
  }

  /** Returns the texts between the wildcards of {@code pattern}, which has the default escape. */
  public static List<String> listLiteralRuns(String pattern) {
    return new LikePattern(pattern, PatternFunctions.DEFAULT_ESCAPE, false).literalRuns;
  }

  /** Returns the code point of an ESCAPE clause, or -1 if it is empty. */
  static int parseEscape(String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw Kernels.createArgumentError("ESCAPE must be empty or one character: \"%s\"", escape);
    }
    return escape.isEmpty() ? -1 : escape.codePointAt(0);
  }

  private void finishLiteralRun(ByteArrayOutputStream run) {
    if (run.size() > 0) {
      literalRuns.add(run.toString(StandardCharsets.UTF_8));
    }
    if (run.size() > requiredBytes.length) {
      requiredBytes = run.toByteArray();
    }
    run.reset();
  }

  LongVector matchRows(BytesVector input, int count) {
    byte[] bytes = input.bytes();
    int[] offsets = input.offsets();
    long[] results = new long[count];
    boolean isAnchored = segments[0].length > 0 || segments[segments.length - 1].length > 0;
    boolean isPlainSearch = !isAnchored && !hasAnyCharacter && segments.length == 3;
    boolean searchesAcrossRows = requiredBytes.length > 0 && (!isAnchored || segments.length > 2);
    for (int row = 0; row < count; row++) {
      if (searchesAcrossRows) {
        int found = ByteSearch.indexOf(bytes, offsets[row], offsets[count], requiredBytes);
        if (found < 0) {
          break;
        }
        while (offsets[row + 1] <= found) {
          row++;
        }
        if (isPlainSearch) {
          results[row] = found + requiredBytes.length <= offsets[row + 1] ? 1 : 0;
          continue;
        }
      }
      results[row] = matches(bytes, offsets[row], offsets[row + 1]) ? 1 : 0;
    }
    return new LongVector(results, input.nulls(), count);
  }

  boolean matches(byte[] bytes, int start, int end) {
    int offset = matchSegment(segments[0], bytes, start, end);
    if (segments.length == 1) {
      return offset == end;
    }
    for (int index = 1; index < segments.length - 1 && offset >= 0; index++) {
      offset = findSegment(segments[index], bytes, offset, end);
    }
    byte[] suffix = segments[segments.length - 1];
    int suffixStart = end;
    for (int index = suffix.length - 1;
        index >= 0 && offset >= 0 && suffixStart >= offset;
        index--) {
      suffixStart--;
      while (suffix[index] == ANY_CHARACTER
          && suffixStart > offset
          && TextFunctions.isContinuationByte(bytes[suffixStart])) {
        suffixStart--;
      }
    }
    return offset >= 0
        && suffixStart >= offset
        && matchSegment(suffix, bytes, suffixStart, end) == end;
  }

  /** Returns the end of the leftmost match of {@code segment}, or -1. */
  private int findSegment(byte[] segment, byte[] bytes, int start, int end) {
    if (!hasAnyCharacter) {
      int found = ByteSearch.indexOf(bytes, start, end, segment);
      return found < 0 ? -1 : found + segment.length;
    }
    for (int offset = start; offset < end; offset++) {
      int matchEnd =
          TextFunctions.isContinuationByte(bytes[offset])
              ? -1
              : matchSegment(segment, bytes, offset, end);
      if (matchEnd >= 0) {
        return matchEnd;
      }
    }
    return -1;
  }

  /** Returns the end of the match of {@code segment} at {@code start}, or -1. */
  private int matchSegment(byte[] segment, byte[] bytes, int start, int end) {
    if (!hasAnyCharacter) {
      return segment.length <= end - start && ByteSearch.matchesAt(bytes, start, segment)
          ? start + segment.length
          : -1;
    }
    Cancellation.checkStep(segment.length);
    int offset = start;
    for (byte expected : segment) {
      if (offset == end || (expected != ANY_CHARACTER && expected != bytes[offset])) {
        return -1;
      }
      offset++;
      while (expected == ANY_CHARACTER
          && offset < end
          && TextFunctions.isContinuationByte(bytes[offset])) {
        offset++;
      }
    }
    return offset;
  }
}
