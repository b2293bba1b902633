package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.sql.ast.From;
import io.freshet.sql.rel.Lists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names that some FROM items bring into scope.
 *
 * @param ranges what a qualifier can name
 * @param fields what a bare column name can name, in the order of {@code *}
 */
record Namespace(List<Range> ranges, List<Field> fields) {
    static final Namespace EMPTY = new Namespace(List.of(), List.of());

    /**
     * A table or subquery under its name.
     *
     * @param schema null unless it is a relation without an alias
     * @param keys those of a table, each of which determines its other columns; none for anything else
     */
    record Range(@Nullable String schema, String name, List<Field> fields, List<List<Expr>> keys) {
        boolean isNamed(List<String> qualifier) {
            int size = qualifier.size();
            return qualifier.getLast().equals(name)
                    && (size == 1 || qualifier.get(size - 2).equals(schema))
                    && (size <= 2 || (size == 3 && qualifier.getFirst().equals("freshet")));
        }

        private boolean clashesWith(Range other) {
            return name.equals(other.name) && (schema == null || other.schema == null || schema.equals(other.schema));
        }
    }

    static Namespace of(Range range) {
        return new Namespace(List.of(range), range.fields);
    }

    Namespace plus(Namespace other) {
        for (Range range : other.ranges) {
            if (ranges.stream().anyMatch(range::clashesWith)) {
                throw new SqlException(
                        SqlState.DUPLICATE_ALIAS, "table name \"" + range.name + "\" specified more than once");
            }
        }
        return new Namespace(Lists.concat(ranges, other.ranges), Lists.concat(fields, other.fields));
    }

    /** These names hidden behind an alias, if there is one. */
    Namespace as(From.@Nullable Alias alias) {
        if (alias == null) {
            return this;
        }
        List<Field> renamed = Field.rename(fields, alias.columns(), "table \"" + alias.name() + "\"");
        return of(new Range(null, alias.name(), renamed, ranges.size() == 1 ? ranges.getFirst().keys : List.of()));
    }

    @Nullable
    Range range(List<String> qualifier) {
        List<Range> found = ranges.stream().filter(r -> r.isNamed(qualifier)).toList();
        if (found.size() > 1) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_ALIAS, "table reference \"" + qualifier.getLast() + "\" is ambiguous");
        }
        return found.isEmpty() ? null : found.getFirst();
    }

    static @Nullable Field find(List<Field> fields, String name) {
        Field found = null;
        for (Field field : fields) {
            if (field.name().equals(name)) {
                if (found != null) {
                    throw new SqlException(SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
                }
                found = field;
            }
        }
        return found;
    }

    /** A column's name for a message. */
    String describe(Expr column) {
        for (Range range : ranges) {
            for (Field field : range.fields) {
                if (field.value().equals(column)) {
                    return range.name + "." + field.name();
                }
            }
        }
        return fields.stream()
                .filter(f -> f.value().equals(column))
                .map(Field::name)
                .findFirst()
                .orElse("?");
    }
}
