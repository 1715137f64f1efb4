package io.loglake.catalog;

/** What DDL defines. The key of a view's or user's property is its qualified name. */
public enum DefinitionKind {
  TABLE("table/"),
  VIEW("view/"),
  USER("user/");

  private final String prefix;

  DefinitionKind(String prefix) {
    this.prefix = prefix;
  }

  public String qualifyName(String name) {
    return prefix + name;
  }

  public boolean isKindOf(String qualifiedName) {
    return qualifiedName.startsWith(prefix);
  }
}
