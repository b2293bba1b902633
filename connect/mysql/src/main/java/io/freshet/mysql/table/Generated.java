package io.freshet.mysql.table;

import io.freshet.mysql.server.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** A table's generated columns. MySQL computes a virtual one in each session that reads or writes it, so the log may differ from a copy. */
final class Generated {
    private static final Pattern BY_SETTINGS =
            Pattern.compile("\\b(from_unixtime|dayname|monthname|date_format|week)\\(");

    /** @param expression as the catalog prints it, with every name quoted; empty unless it is virtual */
    private record Entry(String name, boolean isTimestamp, String expression) {}

    private final List<Entry> entries = new ArrayList<>();
    private boolean anyIsStored;

    /** Takes each column in the table's order, as {@code information_schema.COLUMNS} has it. */
    void add(String name, String type, String extra, String expression) {
        anyIsStored |= extra.contains("STORED GENERATED");
        entries.add(new Entry(
                name,
                type.equals("timestamp"),
                extra.contains("VIRTUAL GENERATED") ? expression.toLowerCase(Locale.ROOT) : ""));
    }

    boolean anyIsStored() {
        return anyIsStored;
    }

    boolean variesBySession(String column) {
        return entries.stream().anyMatch(entry -> entry.name.equals(column) && varies(entry));
    }

    /** An expression can name only those generated columns that come before its own. */
    private boolean varies(Entry column) {
        int place = entries.indexOf(column);
        return !column.expression.isEmpty()
                && (column.isTimestamp
                        || BY_SETTINGS.matcher(column.expression).find()
                        || entries.stream()
                                .filter(read -> column.expression.contains(
                                        Session.identifier(read.name.toLowerCase(Locale.ROOT))))
                                .anyMatch(read -> read.isTimestamp || (entries.indexOf(read) < place && varies(read))));
    }
}
