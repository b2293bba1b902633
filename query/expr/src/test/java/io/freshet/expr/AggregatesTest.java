package io.freshet.expr;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.aggregate.AggregateSignature;
import io.freshet.expr.aggregate.ExactSum;
import io.freshet.expr.aggregate.Variance;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.ValueType;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AggregatesTest {
    private static final List<SqlType> EXACT = List.of(SqlType.INT2, SqlType.INT4, SqlType.INT8, SqlType.NUMERIC);

    private final Samples samples = new Samples();

    @Test
    void signatures() throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (String name :
                    List.of("sum", "avg", "min", "max", "bool_and", "every", "stddev", "var_pop", "any_value")) {
                for (SqlType type : Samples.TYPES) {
                    Term argument = Term.literal(null, type);
                    oracle.check(Term.of(
                            name + "(" + argument.sql() + ")",
                            List.of(argument),
                            (r, a) -> Exprs.nullOf(r.aggregate(name, a).type())));
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum", "avg", "var_pop", "var_samp", "stddev_pop", "stddev_samp"})
    void whatRemainsAfterRetractionsIsSummedAsPostgresSumsIt(String name) throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (int i = 0; i < 300 * Samples.ROUNDS; i++) {
                SqlType type = name.length() == 3 && i % 5 == 0 ? SqlType.INTERVAL : samples.pick(EXACT);
                List<String> kept = draw(type);
                AggregateSignature signature = new Resolver().aggregate(name, List.of(new Expr.Column(0, type)));
                ExactSum sum = accumulate(type, kept, ExactSum::add);
                Datum result = switch (signature.kind()) {
                    case SUM -> sum.sum();
                    case AVG -> sum.average();
                    default -> Variance.of(signature.kind(), sum, accumulate(type, kept, ExactSum::addSquare));
                };
                String values = Term.list(kept.stream().map(Term::unknown).toList());
                oracle.check(
                        "(SELECT %s(x) FROM unnest(ARRAY[%s]::%s[]) x)".formatted(name, values, type),
                        Oracle.Answer.of(signature.type(), result),
                        // PostgreSQL's running total of intervals can overflow on the way to a result that fits.
                        (ours, theirs) -> ours.equals(theirs) || theirs.failedWith(SqlState.DATETIME_FIELD_OVERFLOW));
            }
        }
    }

    @Test
    void floatsAreSummedExactlyAndRoundedOnce() {
        for (int i = 0; i < 2000; i++) {
            List<String> kept = draw(SqlType.FLOAT8).stream()
                    .filter(text -> !text.matches("(?i).*(n|e308).*"))
                    .toList();
            BigDecimal exact = kept.stream()
                    .map(text -> new BigDecimal(Double.parseDouble(text)))
                    .reduce(BigDecimal.ZERO, BigDecimal::add);
            Datum sum = accumulate(SqlType.FLOAT8, kept, ExactSum::add).sum();
            if (kept.isEmpty()) {
                assertThat(sum).isEqualTo(Datum.NULL);
            } else {
                assertThat(Double.longBitsToDouble(sum.word())).isEqualTo(exact.doubleValue());
            }
        }
    }

    private List<String> draw(SqlType type) {
        return Stream.generate(() -> samples.text(type))
                .limit(samples.random.nextInt(6))
                .toList();
    }

    private interface Adder {
        void add(ExactSum sum, Datum value, long times);
    }

    /** Reaches the state of {@code kept} the long way: with other values that are retracted through a stored state. */
    private ExactSum accumulate(SqlType type, List<String> kept, Adder adder) {
        ValueType forms = ValueType.of(type);
        ExactSum direct = new ExactSum(type);
        ExactSum sum = new ExactSum(type);
        ExactSum passing = new ExactSum(type);
        for (String text : draw(type)) {
            adder.add(sum, forms.parse(text), 3000);
            adder.add(passing, forms.parse(text), 1000);
        }
        for (String text : kept) {
            adder.add(sum, forms.parse(text), 1);
            adder.add(direct, forms.parse(text), 1);
        }
        adder.add(sum, Datum.NULL, 1);
        sum.addState(state(passing), 0, state(passing).length, -3);
        assertThat(state(sum)).isEqualTo(state(direct));
        assertThat(sum.isEmpty()).isEqualTo(kept.isEmpty());
        return sum;
    }

    private static byte[] state(ExactSum sum) {
        RowBuilder row = new RowBuilder();
        sum.writeState(row);
        return Datum.decode(row.data(), 0).bytes();
    }
}
