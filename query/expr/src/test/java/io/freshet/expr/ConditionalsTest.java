package io.freshet.expr;

import io.freshet.core.SqlState;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Comparisons and the expressions that have syntax of their own. */
class ConditionalsTest {
    private static final List<String> COMPARISONS = List.of("=", "<>", "<", "<=", ">", ">=");

    private final Samples samples = new Samples();

    @Test
    void comparisonsOfEveryPairOfTypes() throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (SqlType left : Samples.TYPES) {
                for (SqlType right : Samples.TYPES) {
                    if (left.isArray() && right.isArray() && !left.equals(right)) {
                        continue;
                    }
                    int draws = left.equals(right)
                            ? 150
                            : left.kind().category() == right.kind().category() ? 20 : 1;
                    for (int i = 0; i < draws * Samples.ROUNDS; i++) {
                        oracle.check(
                                Term.call(samples.pick(COMPARISONS), samples.term(left), samples.term(right)),
                                (ours, theirs) -> ours.equals(theirs)
                                        || (left.kind().isShape() && ours.failedWith(SqlState.FEATURE_NOT_SUPPORTED)));
                    }
                }
            }
        }
    }

    @Test
    void commonTypes() throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (int i = 0; i < 3000 * Samples.ROUNDS; i++) {
                List<Term> terms = related(3);
                oracle.check(
                        switch (i % 6) {
                            case 0 -> Term.call("coalesce", terms);
                            case 1 -> Term.call(samples.pick(List.of("greatest", "least")), terms);
                            case 2 -> Term.call("nullif", terms.subList(0, 2));
                            case 3 -> Term.of("ARRAY[" + Term.list(terms) + "]", terms, Resolver::array);
                            case 4 -> choice(condition(1), terms.get(0), terms.get(1));
                            default ->
                                Term.of(
                                        "(" + terms.get(0).sql() + " IS DISTINCT FROM "
                                                + terms.get(1).sql() + ")",
                                        terms.subList(0, 2),
                                        (r, a) -> r.isDistinct(a.get(0), a.get(1)));
                        });
            }
        }
    }

    @Test
    void threeValuedLogic() throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (int i = 0; i < 3000 * Samples.ROUNDS; i++) {
                oracle.check(condition(samples.random.nextInt(3)));
            }
        }
    }

    /** Terms of scalar types that one type can be cast to, and quoted literals. */
    private List<Term> related(int count) {
        SqlType base = samples.pick(List.of(
                SqlType.INT2, SqlType.NUMERIC, SqlType.VARCHAR, SqlType.TIMESTAMP, SqlType.INTERVAL, SqlType.JSONB));
        List<SqlType> types = Samples.TYPES.stream()
                .filter(type -> Resolver.canCast(base, type, CastContext.IMPLICIT) && type.kind() != TypeKind.OID)
                .toList();
        return Stream.generate(() -> samples.random.nextInt(6) == 0
                        ? Term.unknown(
                                samples.random.nextBoolean()
                                        ? null
                                        : samples.pick(Samples.valid(base).subList(0, 4)))
                        : samples.term(samples.pick(types)))
                .limit(count)
                .toList();
    }

    private Term condition(int depth) {
        if (depth == 0) {
            return switch (samples.random.nextInt(3)) {
                case 0 -> samples.term(SqlType.BOOLEAN);
                case 1 -> membership();
                default -> quantified();
            };
        }
        List<Term> parts = List.of(condition(depth - 1), condition(depth - 1));
        String a = parts.get(0).sql();
        String b = parts.get(1).sql();
        return switch (samples.random.nextInt(6)) {
            case 0 -> Term.of("(" + a + " AND " + b + ")", parts, (_, e) -> Exprs.and(e));
            case 1 -> Term.of("(" + a + " OR " + b + ")", parts, (_, e) -> Exprs.or(e));
            case 2 -> Term.of("(NOT " + a + ")", parts, (_, e) -> Exprs.not(e.getFirst()));
            case 3 -> Term.of("(" + a + " IS NULL)", parts, (_, e) -> new Expr.IsNull(e.getFirst()));
            case 4 -> Term.of("(" + a + " IS FALSE)", parts, (_, e) -> Exprs.isFalse(e.getFirst()));
            default -> choice(parts.get(0), parts.get(1), condition(0));
        };
    }

    private static Term choice(Term condition, Term then, Term otherwise) {
        return Term.of(
                "CASE WHEN " + condition.sql() + " THEN " + then.sql() + " ELSE " + otherwise.sql() + " END",
                List.of(condition, then, otherwise),
                (r, a) -> r.caseWhen(List.of(new Expr.When(a.get(0), a.get(1))), a.get(2)));
    }

    private Term membership() {
        SqlType type =
                samples.pick(List.of(SqlType.INT4, SqlType.NUMERIC, SqlType.TEXT, SqlType.BPCHAR, SqlType.FLOAT8));
        List<Term> terms = new ArrayList<>(List.of(samples.term(type)));
        for (int i = samples.random.nextInt(12); i >= 0; i--) {
            terms.add(Term.unknown(samples.random.nextInt(20) == 0 ? null : samples.text(type)));
        }
        return Term.of(
                "(" + terms.getFirst().sql() + " IN (" + Term.list(terms.subList(1, terms.size())) + "))",
                terms,
                (r, a) -> r.in(a.getFirst(), a.subList(1, a.size())));
    }

    private Term quantified() {
        SqlType type = samples.pick(List.of(SqlType.INT4, SqlType.NUMERIC, SqlType.TEXT));
        boolean all = samples.random.nextInt(3) == 0;
        String symbol = samples.pick(List.of("=", "=", "<>", "<", type.equals(SqlType.TEXT) ? "~~" : ">="));
        Term left = samples.term(type.equals(SqlType.TEXT) ? type : samples.pick(List.of(SqlType.INT8, type)));
        Term array = samples.term(type.array());
        return Term.of(
                "(" + left.sql() + " " + symbol + (all ? " ALL(" : " ANY(") + array.sql() + "))",
                List.of(left, array),
                (r, a) -> r.quantified(symbol, all, a.get(0), a.get(1)));
    }
}
