package io.freshet.pgcatalog;

import io.freshet.catalog.QualifiedName;
import io.freshet.expr.Serial;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.Identifiers;
import io.freshet.plan.ColumnDef;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The sequence that a serial key's default names. Nothing can call it, but a dump that lacked it could not be restored. */
record Sequence(Relation table, Relation.Column key, String name) {
    private static final List<Relation.Column> COLUMNS = Relation.numbered(List.of(
            new ColumnDef("last_value", SqlType.INT8, true, null),
            new ColumnDef("log_cnt", SqlType.INT8, true, null),
            new ColumnDef("is_called", SqlType.BOOLEAN, true, null)));

    static Stream<Sequence> of(Relation table) {
        return table.liveColumns().stream()
                .flatMap(
                        column -> nameFor(column.definition()).map(name -> new Sequence(table, column, name)).stream());
    }

    private static Optional<String> nameFor(ColumnDef column) {
        return Serial.sequenceOf(column.defaultValue())
                .map(full -> Identifiers.parse(full).getLast());
    }

    /** The column, with a number after its sequence's name if that is taken, as it is by a renamed table's. */
    static ColumnDef withFreeName(ColumnDef column, String schema, Predicate<QualifiedName> isTaken) {
        return nameFor(column)
                .map(name -> {
                    QualifiedName free = new QualifiedName(schema, name);
                    for (int i = 1; isTaken.test(free); i++) {
                        free = new QualifiedName(schema, name + i);
                    }
                    return new ColumnDef(column.name(), column.type(), true, Serial.next(free.quoted(), column.type()));
                })
                .orElse(column);
    }

    static void define() {
        list(
                "pg_sequence",
                (_, each, row) -> row.set("seqrelid", each.oid())
                        .set("seqtypid", each.key.typeOid())
                        .setEach(1, "seqstart", "seqincrement", "seqmin", "seqcache")
                        .set("seqmax", each.last()));
        // As for a role that may not read it, the last value is NULL.
        list(
                "pg_sequences",
                (image, each, row) -> row.set("schemaname", each.table.schema())
                        .set("sequencename", each.name)
                        .set("sequenceowner", image.ownerName(each.table.id()))
                        .set("data_type", each.key.typeOid())
                        .setEach(1, "start_value", "min_value", "increment_by", "cache_size")
                        .set("max_value", each.last())
                        .set("cycle", false));
        list(
                "sequences",
                (_, each, row) -> row.setName("sequence", each.table.schema(), each.name)
                        .set("data_type", each.key.type().kind().sqlName())
                        .set("numeric_precision", Long.bitCount(each.last()) + 1)
                        .set("numeric_precision_radix", 2)
                        .set("numeric_scale", 0)
                        .setEach("1", "start_value", "minimum_value", "increment")
                        .set("maximum_value", Long.toString(each.last()))
                        .set("cycle_option", "NO"));
    }

    private interface Description {
        void fill(Image image, Sequence sequence, Sheet row);
    }

    private static void list(String relation, Description description) {
        Listings.define(
                relation,
                (image, sheet) -> image.relations(Relation.TABLE)
                        .flatMap(Sequence::of)
                        .forEach(each -> description.fill(image, each, sheet.row())));
    }

    private long last() {
        return switch (key.type().kind()) {
            case INT2 -> Short.MAX_VALUE;
            case INT4 -> Integer.MAX_VALUE;
            default -> Long.MAX_VALUE;
        };
    }

    long oid() {
        return key.oid() + 1;
    }

    Relation asRelation() {
        return new Relation(table.id(), oid(), Relation.SEQUENCE, table.schema(), name, COLUMNS, List.of());
    }
}
