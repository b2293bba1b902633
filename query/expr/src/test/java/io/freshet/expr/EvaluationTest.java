package io.freshet.expr;

import static io.freshet.expr.value.Times.MICROS_PER_HOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.row.Vector;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.locale.Collations;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Conventions;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.ValueType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What PostgreSQL can't be asked about: errors as values, parameters and the clock. */
class EvaluationTest {
    private static final Expr X = new Expr.Column(0, SqlType.INT4);
    private static final Datum DIVISION_BY_ZERO =
            new Datum.Failure(Errors.divisionByZero().error());

    private final Resolver resolver = new Resolver();
    private final Expr quotient = resolver.operator("/", Exprs.int4(12), X);
    private final Expr isZero = resolver.operator("=", X, Exprs.int4(0));

    @Test
    void aFailingRowLeavesItsNeighboursAlone() {
        Expr sum = resolver.operator("+", quotient, Exprs.int4(1));

        assertThat(run(sum, Bindings.NONE, 4, 0, 6)).containsExactly(Datum.of(4), DIVISION_BY_ZERO, Datum.of(3));
    }

    @Test
    void anErrorThatIsNotNeededIsIgnored() {
        Expr big = resolver.operator(">", quotient, Exprs.int4(2));
        Expr guarded = resolver.caseWhen(List.of(new Expr.When(isZero, Exprs.int4(-1))), quotient);

        assertThat(run(guarded, Bindings.NONE, 0, 4)).containsExactly(Datum.of(-1), Datum.of(3));
        assertThat(run(Exprs.and(big, Exprs.not(isZero)), Bindings.NONE, 0)).containsExactly(Datum.FALSE);
        assertThat(run(Exprs.or(big, isZero), Bindings.NONE, 0)).containsExactly(Datum.TRUE);
        assertThat(run(Exprs.and(big, isZero), Bindings.NONE, 0)).containsExactly(DIVISION_BY_ZERO);
        assertThat(run(new Expr.IsNull(quotient), Bindings.NONE, 0)).containsExactly(DIVISION_BY_ZERO);
        assertThat(run(resolver.function("coalesce", List.of(X, quotient)), Bindings.NONE, 0))
                .containsExactly(Datum.of(0));
    }

    @Test
    void parametersTakeTheirTypesFromTheirUse() {
        Expr member = resolver.quantified("=", false, X, resolver.parameter(0));
        resolver.assign(resolver.parameter(2), SqlType.numeric(12, 2), "amount");
        assertThatThrownBy(resolver::parameterTypes).hasMessage("could not determine data type of parameter $2");
        resolver.settle(resolver.parameter(1));

        assertThat(resolver.parameterTypes()).containsExactly(SqlType.INT4.array(), SqlType.TEXT, SqlType.NUMERIC);
        Bindings bindings =
                new Bindings(List.of(ValueType.of(SqlType.INT4.array()).parse("{2,3}")), 0);
        assertThat(run(member, bindings, 1, 2)).containsExactly(Datum.FALSE, Datum.TRUE);
    }

    @Test
    void aParameterTakesNoMoreThanATypeFromItsFirstUse() {
        Collation turkish = Collations.named("tr-x-icu").orElseThrow();
        SqlType text = SqlType.TEXT.with(new Collated(turkish, Collated.Strength.IMPLICIT));
        TypeDetail database = new TypeDetail.DatabaseCollation(turkish);
        SqlType citext = SqlType.of(TypeKind.CITEXT);
        List<SqlType> columns =
                List.of(text, text.array(), SqlType.JSONB.withDetail(database), citext.withDetail(database));
        for (int i = 0; i < columns.size(); i++) {
            Expr either =
                    resolver.function("coalesce", List.of(resolver.parameter(i), new Expr.Column(0, columns.get(i))));
            assertThat(either.type()).isEqualTo(columns.get(i));
        }
        resolver.assign(resolver.parameter(4), text, "name");

        assertThat(resolver.parameterTypes())
                .containsExactly(SqlType.TEXT, SqlType.TEXT.array(), SqlType.JSONB, citext, SqlType.TEXT);
        Expr slug = resolver.function("lower", List.of(resolver.parameter(0)));
        Bindings name = new Bindings(List.of(ValueType.of(SqlType.TEXT).parse("ISPARTA")), 0);
        assertThat(Evaluator.compile(slug).value(name).text()).isEqualTo("isparta");
    }

    @Test
    void aParameterThatIsPassedOnHasTheDefaultCollation() {
        Collation english = Collations.named("en-x-icu").orElseThrow();
        Resolver followed = new Resolver(List.of(SqlType.TEXT.array()), new Conventions(null, english, null));

        assertThat(followed.settle(followed.parameter(0)).type().collation()).isEqualTo(english);
        assertThat(followed.subscript(followed.parameter(0), X).type().collation())
                .isEqualTo(english);
    }

    @Test
    void relativeTimesFollowTheBoundClock() {
        Expr tomorrow = resolver.cast(Exprs.unknown("tomorrow"), SqlType.TIMESTAMP, CastContext.IMPLICIT);
        Bindings noonOnTheSecondDay = new Bindings(List.of(), 36 * MICROS_PER_HOUR);

        assertThat(Exprs.usesNow(tomorrow)).isTrue();
        assertThat(ValueType.of(SqlType.TIMESTAMP)
                        .format(Evaluator.compile(tomorrow).value(noonOnTheSecondDay)))
                .isEqualTo("1970-01-03 00:00:00");
    }

    @Test
    void aNumberTakesTheNarrowestTypeThatHoldsIt() {
        assertThat(Stream.of("-2147483648", "2147483648", "9223372036854775808", "1.0", "1e2", "0xFF")
                        .map(text -> Resolver.number(text).type()))
                .containsExactly(
                        SqlType.INT4, SqlType.INT8, SqlType.NUMERIC, SqlType.NUMERIC, SqlType.NUMERIC, SqlType.INT4);
    }

    @Test
    void aHugeValueIsRefusedBeforeItIsBuilt() {
        Expr repeated = resolver.function("repeat", List.of(Exprs.text("abc"), X));

        assertThatThrownBy(() -> run(repeated, Bindings.NONE, Integer.MAX_VALUE)
                        .getFirst()
                        .bytes())
                .hasMessage("a computed value is larger than 64 MB");
    }

    private static List<Datum> run(Expr expr, Bindings bindings, int... xs) {
        Vector column = new Vector(xs.length);
        for (int row = 0; row < xs.length; row++) {
            column.setWord(row, xs[row]);
        }
        Vector result = Evaluator.compile(expr).evaluate(new Vector[] {column}, xs.length, bindings);
        return IntStream.range(0, xs.length)
                .mapToObj(row -> Datum.of(result, row))
                .toList();
    }
}
