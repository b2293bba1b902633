package io.freshet.catalog;

import io.freshet.expr.function.Identifiers;

/** A name in a schema. */
public record QualifiedName(String schema, String name) {
    /** As SQL. */
    public String quoted() {
        return Identifiers.quote(schema) + "." + Identifiers.quote(name);
    }

    /** As messages, HTTP and the {@code freshet} catalogs write it: without the schema if that is {@code public}. */
    @Override
    public String toString() {
        return schema.equals(Catalog.PUBLIC) ? name : schema + "." + name;
    }
}
