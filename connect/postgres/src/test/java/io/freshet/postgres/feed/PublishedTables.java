package io.freshet.postgres.feed;

import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.postgres.server.Layout;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Tables as a server would describe them. */
final class PublishedTables {
    private PublishedTables() {}

    static Layout.Table labelled(String... labels) {
        List<Long> oids = LongStream.range(100, 100 + labels.length).boxed().toList();
        SqlType type = SqlType.of(TypeKind.ENUM)
                .withDetail(new TypeDetail.Enumeration("public", "status", List.of(labels), oids));
        return published(
                new Layout.Birth("one", 1),
                10,
                "public",
                "t",
                List.of(new Layout.Column("status", 1, type, 99, "", List.of(), null, null)));
    }

    static Layout.Table born(long oid, String name, String database, long xid) {
        return published(new Layout.Birth(database, xid), oid, "public", name, "k");
    }

    static Layout.Table published(long oid, String schema, String name, String... columnNames) {
        return published(null, oid, schema, name, columnNames);
    }

    static Layout.Table published(
            Layout.@Nullable Birth birth, long oid, String schema, String name, String... columnNames) {
        List<Layout.Column> columns = IntStream.range(0, columnNames.length)
                .mapToObj(i -> new Layout.Column(columnNames[i], i + 1, SqlType.INT4, 23, "", List.of(), null, null))
                .toList();
        return published(birth, oid, schema, name, columns);
    }

    static Layout.Table published(
            Layout.@Nullable Birth birth, long oid, String schema, String name, List<Layout.Column> columns) {
        return new Layout.Table(
                oid,
                schema,
                name,
                "",
                false,
                columns.size(),
                0,
                columns,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                null,
                null,
                null,
                birth);
    }
}
