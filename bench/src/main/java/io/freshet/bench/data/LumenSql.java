package io.freshet.bench.data;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The statements of {@code lumen/schema.sql} and {@code lumen/views.sql}. */
public final class LumenSql {
    /** The views that are empty at every real moment. One row in either is a phantom. */
    public static final List<String> ALWAYS_EMPTY = List.of("orphan_shipments", "unknown_carrier_shipments");

    private static final String CREATE_VIEW = "CREATE MATERIALIZED VIEW ";

    private LumenSql() {}

    /** A view's name and the query that defines it. */
    public record View(String name, String query) {
        public String createStatement() {
            return CREATE_VIEW + name + " AS\n" + query;
        }
    }

    public static List<String> createTables() {
        return statements("schema.sql");
    }

    /** The 600 views, each after those that it reads. */
    public static List<View> views() {
        return statements("views.sql").stream()
                .map(statement -> statement.substring(CREATE_VIEW.length()).split(" AS\\s", 2))
                .map(parts -> new View(parts[0], parts[1]))
                .toList();
    }

    private static List<String> statements(String file) {
        try (InputStream in = Objects.requireNonNull(LumenSql.class.getResourceAsStream("/lumen/" + file), file)) {
            String script = new String(in.readAllBytes(), StandardCharsets.UTF_8).replaceAll("--.*", "");
            return Arrays.stream(script.split(";"))
                    .map(String::strip)
                    .filter(statement -> !statement.isEmpty())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
