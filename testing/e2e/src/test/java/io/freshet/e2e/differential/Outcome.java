package io.freshet.e2e.differential;

import io.freshet.core.Check;
import java.sql.SQLException;

/** How a case went. */
sealed interface Outcome {
    /** Every check agreed; {@code nonEmpty} of them had rows or errors to compare. */
    record Agreed(int checks, int nonEmpty) implements Outcome {}

    /** One side refused the case. */
    record Skipped(String reason) implements Outcome {
        static Skipped byPostgres(SQLException refusal) {
            Check.that(!String.valueOf(refusal.getSQLState()).startsWith("08"), "the oracle is gone: %s", refusal);
            return new Skipped(
                    "PostgreSQL: " + refusal.getMessage().lines().findFirst().orElse(""));
        }
    }

    /** Failures of the same {@code kind} are taken for the same fault while shrinking. */
    record Failed(String kind, String detail) implements Outcome {
        static Failed of(String view, int step, Answer actual, Answer expected) {
            return new Failed(
                    expected.errors().equals(actual.errors()) ? "rows" : "errors",
                    "%s after transaction %d:%n  Freshet    %s%n  PostgreSQL %s"
                            .formatted(view, step + 1, actual, expected));
        }
    }
}
