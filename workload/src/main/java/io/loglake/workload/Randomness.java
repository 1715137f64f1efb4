package io.loglake.workload;

/** Stateless pseudo-random draws, so any field of any event can be computed alone. */
public final class Randomness {
  private Randomness() {}

  /** Returns the {@code stream}-th 64-bit value derived from {@code seed} (SplitMix64). */
  public static long draw(long seed, long stream) {
    long value = seed + (stream + 1) * 0x9e3779b97f4a7c15L;
    value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
    return value ^ (value >>> 31);
  }

  /** Returns a uniform value in [0, 1). */
  public static double drawFraction(long seed, long stream) {
    return (draw(seed, stream) >>> 11) * 0x1.0p-53;
  }

  public static int drawInteger(long seed, long stream, int bound) {
    return (int) (((draw(seed, stream) >>> 32) * bound) >>> 32);
  }

  /** Indexes in [0, count) with probability about proportional to 1 / (index + 1). */
  public record Zipf(int count, double logBound) {
    public Zipf(int count) {
      this(count, Math.log(count + 1.0));
    }

    public int drawIndex(long seed, long stream) {
      return Math.min(count - 1, (int) Math.exp(drawFraction(seed, stream) * logBound) - 1);
    }
  }
}
