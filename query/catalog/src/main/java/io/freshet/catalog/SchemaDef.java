package io.freshet.catalog;

/** A schema that a statement has made. Each source is a schema too, and so is {@code public}. */
public record SchemaDef(long id, String name) {}
