package io.freshet.bench.data;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** The benchmark's workloads. Each has a folder of its name, with {@code schema.sql} and {@code views.sql}. */
public enum Workload {
    /** A freight broker, whose 600 views repeat 64 shapes. */
    LUMEN(40_000),
    /** A music service, whose 240 views are all different and stand on one another. */
    CHORUS(10_000);

    static final List<String> ALWAYS_EMPTY = List.of("orphan_shipments", "unknown_carrier_shipments");

    private static final String CREATE_VIEW = "CREATE MATERIALIZED VIEW ";

    private final int fullRate;

    /** A view's name and the query that defines it. */
    public record View(String name, String query) {
        public String createStatement() {
            return CREATE_VIEW + name + " AS\n" + query;
        }
    }

    Workload(int fullRate) {
        this.fullRate = fullRate;
    }

    /** Whether the view is empty at every real moment, so that one row in it is a phantom. */
    public static boolean isAlwaysEmpty(String view) {
        return ALWAYS_EMPTY.contains(Copy.plain(view));
    }

    /** Commits a second at scale 1. */
    public int fullRate() {
        return fullRate;
    }

    /** In the order in which a frontier lists them. */
    public List<Source> sources() {
        return Arrays.stream(Source.values())
                .filter(source -> source.workload() == this)
                .toList();
    }

    public List<String> sourceNames() {
        return sources().stream().map(Source::sqlName).toList();
    }

    public List<Table> tables() {
        return Arrays.stream(Table.values())
                .filter(table -> table.source().workload() == this)
                .toList();
    }

    public List<String> createTables() {
        return statements("schema.sql");
    }

    /** The views, each after those that it reads. */
    public List<View> views() {
        return statements("views.sql").stream()
                .map(statement -> statement.substring(CREATE_VIEW.length()).split(" AS\\s", 2))
                .map(parts -> new View(parts[0], parts[1]))
                .toList();
    }

    /** A view's subscribers filter on the first of these columns that it has. */
    public List<String> filterColumns(String view) {
        if (this == CHORUS) {
            return List.of("listener_id", "track_id", "artist_id", "label", "country", "genre");
        }
        if (isAlwaysEmpty(view)) {
            return List.of();
        }
        return Copy.plain(view).equals("customer_spend")
                ? List.of("customer_id")
                : List.of("depot_id", "carrier_id", "region");
    }

    /** The name of its folder, and on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    private List<String> statements(String file) {
        String path = "/" + this + "/" + file;
        try (InputStream in = Objects.requireNonNull(Workload.class.getResourceAsStream(path), path)) {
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
