package io.loglake.scan.filter;

import static io.loglake.core.ShortLists.mapList;

import com.github.benmanes.caffeine.cache.Interner;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.loglake.cache.block.BlockKey;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Names a derived block by its kind and parameters. It hashes them once, not once per segment. */
public record BlockName(int hash, List<Object> parts) implements BlockKey.Index {
  /** Equal names are one object, so that a block lookup does not compare their parts. */
  private static final Interner<BlockName> NAMES = Interner.newWeakInterner();

  /** A name lives as long as its blocks, and takes heap from the budget of all indexes. */
  static final int MAX_PART_BYTES = 4096;

  public static BlockName of(Object... parts) {
    List<Object> list = mapList(Arrays.asList(parts), BlockName::shortenPart);
    return NAMES.intern(new BlockName(list.hashCode(), list));
  }

  /** Replaces a large expression or set of values, such as a long IN list, by its digest. */
  private static Object shortenPart(Object part) {
    if (!(part instanceof Expression || part instanceof Set)
        || ExpressionSizes.estimateHeapBytes(part) <= MAX_PART_BYTES) {
      return part;
    }
    Hasher hasher = Hashing.sha256().newHasher();
    addToDigest(hasher, part);
    return hasher.hash();
  }

  /** A tag and a length precede each value, so that different values have different encodings. */
  private static void addToDigest(Hasher hasher, @Nullable Object value) {
    switch (value) {
      case null -> hasher.putChar('0');
      case Long number -> hasher.putChar('N').putLong(number);
      case String text -> addToDigest(hasher.putChar('S'), text.getBytes(StandardCharsets.UTF_8));
      case byte[] bytes -> hasher.putChar('B').putInt(bytes.length).putBytes(bytes);
      case Literal literal -> {
        addToDigest(hasher.putChar('L'), literal.value());
        addToDigest(hasher, literal.type().toString());
      }
      case Call call ->
          addToDigest(hasher.putChar('F'), List.of(call.function(), call.type(), call.arguments()));

      case Map<?, ?> map -> addToDigest(hasher.putChar('M'), List.of(map.keySet(), map.values()));
      case Collection<?> elements -> {
        hasher.putChar('C').putInt(elements.size());
        elements.forEach(element -> addToDigest(hasher, element));
      }
      default -> addToDigest(hasher.putChar('O'), value.getClass().getName() + ":" + value);
    }
  }

  @Override
  public long estimateHeapBytes() {
    return ExpressionSizes.estimateHeapBytes(parts);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof BlockName name && hash == name.hash && parts.equals(name.parts));
  }
}
