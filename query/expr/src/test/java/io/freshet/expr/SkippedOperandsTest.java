package io.freshet.expr;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.row.Allowance;
import io.freshet.core.row.Vector;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.resolve.Resolver;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An operand that a row doesn't reach is not computed for it, so it takes nothing of what a batch may use. */
class SkippedOperandsTest {
    private static final int ROWS = 1000;
    private static final Resolver RESOLVER = new Resolver();
    private static final Expr N = new Expr.Column(0, SqlType.INT4);
    private static final Expr SMALL = RESOLVER.operator("<=", N, Exprs.int4(50));
    private static final Expr LENGTH =
            RESOLVER.function("length", List.of(RESOLVER.function("repeat", List.of(Exprs.text("#"), N))));
    private static final Expr IS_FIVE = RESOLVER.operator("=", LENGTH, Exprs.int4(5));

    static Stream<Expr> guarded() {
        Expr large = Exprs.not(SMALL);
        return Stream.of(
                RESOLVER.caseWhen(List.of(new Expr.When(SMALL, IS_FIVE)), Exprs.FALSE),
                RESOLVER.caseWhen(List.of(new Expr.When(large, Exprs.FALSE)), IS_FIVE),
                RESOLVER.caseWhen(List.of(new Expr.When(large, Exprs.FALSE), new Expr.When(IS_FIVE, SMALL)), large),
                RESOLVER.function(
                        "coalesce", List.of(RESOLVER.function("nullif", List.of(SMALL, Exprs.TRUE)), IS_FIVE)),
                Exprs.and(SMALL, IS_FIVE),
                Exprs.not(Exprs.or(large, Exprs.not(IS_FIVE))));
    }

    @ParameterizedTest
    @MethodSource("guarded")
    void aGuardedCallIsMadeOnlyForTheRowsThatPass(Expr isSmall) {
        Vector numbers = new Vector(ROWS);
        IntStream.range(0, ROWS).forEach(row -> numbers.setWord(row, row % 10 == 3 ? 5 : 1_000_000));

        Vector result = Allowance.within(() -> Evaluator.compile(isSmall).evaluate(new Vector[] {numbers}, ROWS));

        assertThat(IntStream.range(0, ROWS))
                .allMatch(row -> Datum.of(result, row).equals(Datum.of(row % 10 == 3)));
    }
}
