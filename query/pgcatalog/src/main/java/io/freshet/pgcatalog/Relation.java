package io.freshet.pgcatalog;

import io.freshet.catalog.QualifiedName;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.SortKey;
import io.freshet.sql.rel.Lists;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table, a view, an index or a sequence, as PostgreSQL's catalogs show it.
 *
 * @param id 0 for one of the catalogs' own, and for a primary key's index or sequence that of its table
 * @param kind {@code relkind}
 * @param columns with a table's dropped ones, so that a column's number is one more than its place
 */
record Relation(long id, long oid, char kind, String schema, String name, List<Column> columns, List<Index> indexes) {
    static final char TABLE = 'r';
    static final char MATERIALIZED_VIEW = 'm';
    static final char VIEW = 'v';
    static final char INDEX = 'i';
    static final char SEQUENCE = 'S';

    /**
     * @param oid that of a table's column's default and NOT NULL constraint
     * @param typeOid differs from its type's where another stands in for one that only the catalogs have
     */
    record Column(int number, ColumnDef definition, long typeOid, long oid, boolean dropped) {
        Column(int number, ColumnDef definition) {
            this(number, definition, definition.type().oid(), 0, false);
        }

        String name() {
            return definition.name();
        }

        SqlType type() {
            return definition.type();
        }

        /** As SQL that gives it again. */
        @Nullable
        String defaultText() {
            return Definitions.text(definition.defaultValue());
        }
    }

    /** A table's primary key, whose constraint has the same name and OID, or an index that a statement has made. */
    record Index(long id, long oid, String name, boolean primary, List<SortKey> keys) {}

    /** An index with the relation that it is on. */
    record Indexed(Relation on, Index index) {
        List<Column> columns() {
            return index.keys.stream().map(key -> on.columns.get(key.column())).toList();
        }

        List<Integer> keyNumbers() {
            return Lists.map(columns(), Column::number);
        }

        Relation asRelation() {
            List<ColumnDef> keys = Lists.map(columns(), column -> ColumnDef.of(column.name(), column.type()));
            return new Relation(index.id, index.oid, INDEX, on.schema, index.name, numbered(keys), List.of());
        }
    }

    static List<Column> numbered(List<ColumnDef> columns) {
        return IntStream.range(0, columns.size())
                .mapToObj(i -> new Column(i + 1, columns.get(i)))
                .toList();
    }

    boolean isBuiltIn() {
        return id == 0;
    }

    boolean isView() {
        return kind == VIEW || kind == MATERIALIZED_VIEW;
    }

    List<Column> liveColumns() {
        return kind == TABLE
                ? columns.stream().filter(column -> !column.dropped).toList()
                : columns;
    }

    Optional<Column> column(String column) {
        return liveColumns().stream().filter(each -> each.name().equals(column)).findAny();
    }

    Stream<Indexed> indexed() {
        return indexes.stream().map(index -> new Indexed(this, index));
    }

    /** Itself, its indexes and its sequence. */
    Stream<Relation> withParts() {
        return Stream.of(
                        Stream.of(this),
                        indexed().map(Indexed::asRelation),
                        Sequence.of(this).map(Sequence::asRelation))
                .flatMap(each -> each);
    }

    QualifiedName qualifiedName() {
        return new QualifiedName(schema, name);
    }
}
