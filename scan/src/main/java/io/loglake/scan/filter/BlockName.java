package io.loglake.scan.filter;

import java.util.List;

/** Names a derived block by its kind and parameters. It hashes them once, not once per segment. */
public record BlockName(int hash, List<Object> parts) {
  public static BlockName of(Object... parts) {
    List<Object> list = List.of(parts);
    return new BlockName(list.hashCode(), list);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof BlockName name && hash == name.hash && parts.equals(name.parts);
  }
}
