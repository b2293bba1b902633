package io.freshet.expr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CastsTest {
    private static final List<SqlType> MODIFIED = List.of(
            SqlType.numeric(12, 2),
            SqlType.numeric(3, 0),
            SqlType.numeric(2, -2),
            SqlType.numeric(2, 4),
            SqlType.numeric(60, 35),
            SqlType.numeric(4, 1).array(),
            SqlType.varchar(2),
            SqlType.named("char", List.of(3)),
            SqlType.named("time", List.of(1)),
            SqlType.named("timestamp", List.of(0)),
            SqlType.named("timestamptz", List.of(3)),
            SqlType.named("interval", List.of(2)),
            SqlType.named("interval year", List.of()),
            SqlType.named("interval day", List.of()),
            SqlType.named("interval minute", List.of()),
            SqlType.named("interval day to hour", List.of()),
            SqlType.named("interval minute to second", List.of(0)));

    private final Samples samples = new Samples();

    @Test
    void everyPairOfTypes() throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (SqlType from : Samples.TYPES) {
                for (SqlType to :
                        Stream.concat(Samples.TYPES.stream(), MODIFIED.stream()).toList()) {
                    if (isKnownToDiffer(from, to)) {
                        continue;
                    }
                    int draws = Resolver.canCast(from, to, CastContext.EXPLICIT) ? 20 * Samples.ROUNDS : 1;
                    for (int i = 0; i < draws; i++) {
                        oracle.check(samples.term(from).cast(to));
                    }
                }
            }
        }
    }

    @Test
    void literalsTakeTheModifier() throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (SqlType type : MODIFIED) {
                Samples.spellings(type).forEach(text -> oracle.check(Term.literal(text, type)));
            }
        }
    }

    @Test
    void modifiersAreThoseOfTheCatalog() throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (SqlType type : MODIFIED) {
                Oracle.Answer name = Oracle.Answer.of(SqlType.TEXT, Datum.of(type.toString()));
                oracle.check("format_type(%d, %d)".formatted(type.oid(), type.modifier()), name, Oracle.Answer::equals);
            }
        }
    }

    @Test
    void anAssignmentRefusesWhatAnExplicitCastWouldCut() {
        Resolver resolver = new Resolver();
        Expr padded = resolver.assign(Exprs.unknown("ab  "), SqlType.varchar(2), "code");
        Expr tooLong = resolver.assign(Exprs.unknown("abc"), SqlType.varchar(2), "code");

        assertThat(Evaluator.compile(padded).value(Bindings.NONE).text()).isEqualTo("ab");
        assertThatThrownBy(() -> Evaluator.compile(tooLong).value(Bindings.NONE))
                .hasMessage("value too long for type character varying(2)");
        assertThatThrownBy(() -> resolver.assign(Exprs.text("1"), SqlType.INT4, "id"))
                .hasMessage("column \"id\" is of type integer but expression is of type text");
    }

    /** Integers aren't cast to or from bytea, and PostgreSQL makes invalid text of some {@code "char"} values. */
    private static boolean isKnownToDiffer(SqlType from, SqlType to) {
        return (from.kind().isInteger() && to.equals(SqlType.BYTEA))
                || (to.kind().isInteger() && from.equals(SqlType.BYTEA))
                || (from.equals(SqlType.CHAR) && to.kind() == TypeKind.BPCHAR);
    }
}
