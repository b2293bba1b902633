package io.freshet.e2e.differential;

import io.freshet.sql.rel.Lists;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/** What one side says to a query. */
sealed interface Reply {
    /**
     * A result.
     *
     * @param columns each one's name and type
     * @param runs the lengths of the stretches of rows that tie in the query's order; none if no order is claimed
     */
    record Rows(List<String> columns, List<List<String>> rows, List<Integer> runs) implements Reply {
        /** Whether these are the other's rows, in its order but for ties. */
        boolean matches(Rows other) {
            if (rows.size() != other.rows.size()) {
                return false;
            }
            int start = 0;
            for (int length : runs.isEmpty() ? List.of(rows.size()) : runs) {
                if (!Answer.of(rows.subList(start, start + length), List.of())
                        .equals(Answer.of(other.rows.subList(start, start + length), List.of()))) {
                    return false;
                }
                start += length;
            }
            return true;
        }

        /** Stands for the columns and the rows, in any order. */
        String digest() {
            List<String> sorted = rows.stream().map(List::toString).sorted().toList();
            return HexFormat.of().toHexDigits((columns + " " + sorted).hashCode());
        }

        /** With each float cut to the digits that don't depend on the order of a sum, or on the C library. */
        Rows withoutLastPlaces() {
            return new Rows(
                    columns,
                    Lists.map(
                            rows,
                            row -> IntStream.range(0, row.size())
                                    .mapToObj(i -> withoutLastPlaces(columns.get(i), row.get(i)))
                                    .toList()),
                    runs);
        }

        private static String withoutLastPlaces(String column, String value) {
            int digits = column.endsWith(" float8") ? 13 : column.endsWith(" float4") ? 5 : 0;
            return digits == 0 || value == null || !value.matches("[-\\d].*\\d|\\d")
                    ? value
                    : new BigDecimal(value)
                            .round(new MathContext(digits))
                            .stripTrailingZeros()
                            .toString();
        }

        @Override
        public String toString() {
            return columns + " " + rows.size() + " rows (" + digest() + ") "
                    + rows.subList(0, Math.min(rows.size(), 200));
        }
    }

    record Refusal(String state, String message) implements Reply {
        @Override
        public String toString() {
            return state + " " + message.lines().findFirst().orElse("");
        }
    }

    /** The query asks about the server or the session, so the two sides have no answer in common. */
    record AboutItself() implements Reply {}
}
