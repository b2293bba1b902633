package io.freshet.sql.ast;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The name of a relation or function, with its schema if one was written.
 *
 * @param start where it stands in the text of the stored query that it is part of, or -1. Equality leaves that out.
 */
public record Name(@Nullable String schema, String name, int start, int end) {
    public Name(@Nullable String schema, String name) {
        this(schema, name, -1, -1);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Name that && Objects.equals(schema, that.schema) && name.equals(that.name);
    }

    @Override
    public int hashCode() {
        return Objects.hash(schema, name);
    }

    @Override
    public String toString() {
        return schema == null ? name : schema + "." + name;
    }
}
