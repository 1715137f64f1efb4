package io.loglake.slices;

import io.loglake.format.EncodedFile;
import java.util.concurrent.CompletableFuture;

/** Receives a writer's level-0 files on behalf of the query nodes that will read them. */
public interface SliceSink {
  SliceSink NONE =
      new SliceSink() {
        @Override
        public int countReaders() {
          return 0;
        }

        @Override
        public CompletableFuture<Void> pushSlices(long tableId, EncodedFile file) {
          return CompletableFuture.completedFuture(null);
        }
      };

  /** Returns about how many nodes each read a slice of a new file. */
  int countReaders();

  /** Cuts the slices on the calling thread. Completes normally once all calls have ended. */
  CompletableFuture<Void> pushSlices(long tableId, EncodedFile file);
}
