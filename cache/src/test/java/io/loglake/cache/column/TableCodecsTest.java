package io.loglake.cache.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.cache.block.BlockKey;
import io.loglake.cache.dictionary.DictionaryBudget;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import java.lang.ref.WeakReference;
import java.time.Clock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TableCodecsTest {
  @Test
  @Timeout(60)
  void freesAReplacedCodecWhileAnIndexKeyOfItsGenerationExists() throws InterruptedException {
    var codecs =
        new TableCodecs(new DictionaryBudget(1 << 20, 1 << 20, _ -> {}), Clock.systemUTC(), 0);
    WeakReference<ColumnCodec> codec =
        new WeakReference<>(
            codecs.getCurrent().getCodec(new Column(1, "text", DataType.VARCHAR, true)));
    BlockKey index = new BlockKey.Index() {};
    BlockKey key = codecs.getCurrent().qualifyKey(index);
    assertThat(codecs.isObsolete(key)).isFalse();

    codecs.replaceAllCodecs();
    while (!codec.refersTo(null)) {
      System.gc();
      Thread.sleep(10);
    }

    assertThat(codecs.isObsolete(key)).isTrue();
    assertThat(codecs.getCurrent().qualifyKey(index)).isNotEqualTo(key);
  }
}
