package io.freshet.bench.data;

import java.util.List;
import java.util.Locale;

/** The tables of every workload's {@code schema.sql}. {@link Workload#tables} gives those of one. */
public enum Table {
    CUSTOMERS(Source.ORDERS, 1),
    ORDERS(Source.ORDERS, 1),
    DEPOTS(Source.SHIPMENTS, 1),
    SHIPMENTS(Source.SHIPMENTS, 1),
    INCIDENTS(Source.SHIPMENTS, 1),
    CARRIERS(Source.CARRIERS, 1),
    TRUCKS(Source.CARRIERS, 1),
    CAPACITY(Source.CARRIERS, 2),

    ARTISTS(Source.LIBRARY, 1),
    TRACKS(Source.LIBRARY, 1),
    LISTENERS(Source.MEMBERS, 1),
    PAYMENTS(Source.MEMBERS, 1),
    PLAYS(Source.PLAYBACK, 1),
    RATINGS(Source.PLAYBACK, 1);

    private final Source source;
    private final int keyLength;

    Table(Source source, int keyLength) {
        this.source = source;
        this.keyLength = keyLength;
    }

    public Source source() {
        return source;
    }

    /** The name without its schema, such as {@code trucks}. */
    public String sqlName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** The name with its schema, such as {@code carriers.trucks}. */
    public String qualifiedName() {
        return source.sqlName() + "." + sqlName();
    }

    public List<Column> columns() {
        return Column.of(this);
    }

    /** The primary key, which is always a prefix of the columns. */
    public List<Column> key() {
        return columns().subList(0, keyLength);
    }

    /** Appends a row as one line of COPY's text format. */
    public void appendLine(int[] row, StringBuilder out) {
        appendLine(row, Copy.ALONE, out);
    }

    /** The same, with the values that a copy gives it. */
    public void appendLine(int[] row, Copy copy, StringBuilder out) {
        for (Column column : columns()) {
            int value = row[column.index()];
            if (value == Format.NULL) {
                out.append("\\N");
            } else {
                copy.append(column, value, out);
            }
            out.append('\t');
        }
        out.setCharAt(out.length() - 1, '\n');
    }
}
