package io.loglake.catalog;

/** What DDL defines. Each kind but a table is a property, whose key is its qualified name. */
public enum DefinitionKind {
  TABLE("table/"),
  VIEW("view/"),
  USER("user/"),
  SCHEMA("schema/"),
  OWNER("owner/"),
  DEFAULT_PRIVILEGES("default-privileges/");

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
