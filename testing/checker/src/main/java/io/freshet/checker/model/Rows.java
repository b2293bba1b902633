package io.freshet.checker.model;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Rows with signed counts, none of them zero. A row is its values' text, with tabs between. */
public record Rows(Map<String, Long> counts) {
    public static final Rows NONE = new Rows(Map.of());

    /** Collects rows one at a time. */
    public static final class Builder {
        private final Map<String, Long> counts = new HashMap<>();

        public void add(String row, long count) {
            counts.merge(row, count, (a, b) -> a + b == 0 ? null : a + b);
        }

        public Rows build() {
            return new Rows(Map.copyOf(counts));
        }
    }

    public static Rows of(ResultSet result) throws SQLException {
        Builder rows = new Builder();
        while (result.next()) {
            rows.add(text(result, 1), 1);
        }
        return rows.build();
    }

    /** The result's current row, from a column on. */
    public static String text(ResultSet result, int firstColumn) throws SQLException {
        StringJoiner row = new StringJoiner("\t");
        for (int i = firstColumn; i <= result.getMetaData().getColumnCount(); i++) {
            row.add(result.getString(i));
        }
        return row.toString();
    }

    public Rows plus(Rows other, int sign) {
        if (other.counts.isEmpty()) {
            return this;
        }
        Builder sum = new Builder();
        counts.forEach(sum::add);
        other.counts.forEach((row, count) -> sum.add(row, sign * count));
        return sum.build();
    }

    /** The rows of one branch, or all if it is null. */
    public Rows inBranch(@Nullable Integer branch) {
        if (branch == null) {
            return this;
        }
        Map<String, Long> kept = new HashMap<>(counts);
        kept.keySet().removeIf(row -> !row.startsWith(branch + "\t"));
        return new Rows(kept);
    }

    @Override
    public String toString() {
        return counts.size() + " rows "
                + counts.entrySet().stream()
                        .limit(12)
                        .map(row -> "%+d (%s)"
                                .formatted(row.getValue(), row.getKey().replace('\t', ' ')))
                        .toList();
    }
}
