package io.loglake.catalog.state;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** The most recent {@link Claim}s that a catalog has committed. Part of the replicated state. */
final class ClaimHistory {
  private static final int MAX_CLAIM_COUNT = 1024;

  private final SequencedSet<Claim> claims = new LinkedHashSet<>();

  void addClaim(String token) {
    claims.add(new Claim(claims.isEmpty() ? 1 : claims.getLast().number() + 1, token));
    if (claims.size() > MAX_CLAIM_COUNT) {
      claims.removeFirst();
    }
  }

  /** A claim that precedes this history is obsolete, not foreign. */
  boolean isForeign(Claim claim) {
    return claims.isEmpty()
        || (claim.number() >= claims.getFirst().number() && !claims.contains(claim));
  }

  List<Claim> listClaims() {
    return List.copyOf(claims);
  }

  void replaceClaims(List<Claim> replacement) {
    claims.clear();
    claims.addAll(replacement);
  }
}
