package io.freshet.pgcatalog;

import io.freshet.catalog.Property;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What COMMENT has said of the objects that a role can see. */
final class Comments {
    /** @param column from 1, or 0 for the object itself */
    private record Target(String table, long oid, int column) {}

    private static final List<String> LOCAL = List.of("pg_class", "pg_proc", "pg_namespace");
    private static final List<String> SHARED = List.of("pg_authid", "pg_database");

    private Comments() {}

    static void define() {
        Listings.define("pg_description", (image, sheet) -> list(image, LOCAL, sheet));
        Listings.define("pg_shdescription", (image, sheet) -> list(image, SHARED, sheet));
    }

    private static void list(Image image, List<String> tables, Sheet sheet) {
        all(image).forEach((target, text) -> {
            if (tables.contains(target.table)) {
                sheet.row()
                        .set("objoid", target.oid)
                        .set("classoid", SystemTables.oid(target.table))
                        .setIfPresent("objsubid", target.column)
                        .set("description", text);
            }
        });
    }

    /** @param table the relation of {@code pg_catalog} that lists the object */
    static @Nullable String on(Image image, String table, long oid, int column) {
        return all(image).get(new Target(table, oid, column));
    }

    static Optional<String> on(Image image, long oid) {
        return LOCAL.stream()
                .flatMap(table -> Stream.ofNullable(on(image, table, oid, 0)))
                .findFirst();
    }

    private static Map<Target, String> all(Image image) {
        return image.once(Comments.class, () -> {
            Map<Target, String> all = new LinkedHashMap<>();
            image.catalog
                    .properties(Property.Comment.class)
                    .forEach(comment -> targetOf(image, comment).ifPresent(target -> all.put(target, comment.text())));
            return all;
        });
    }

    private static Optional<Target> targetOf(Image image, Property.Comment comment) {
        long oid = image.oids.of(comment.object());
        if (!comment.column().isEmpty()) {
            return image.relation(oid)
                    .flatMap(relation -> relation.column(comment.column()))
                    .map(column -> new Target("pg_class", oid, column.number()));
        }
        return image.relation(oid)
                .map(_ -> "pg_class")
                .or(() -> Optional.ofNullable(Routine.made(image).get(oid)).map(_ -> "pg_proc"))
                .or(() -> image.schema(oid).map(_ -> "pg_namespace"))
                .or(() -> image.roleName(oid).map(_ -> "pg_authid"))
                .or(() -> Optional.of("pg_database").filter(_ -> oid == Oids.DATABASE))
                .map(table -> new Target(table, oid, 0));
    }
}
