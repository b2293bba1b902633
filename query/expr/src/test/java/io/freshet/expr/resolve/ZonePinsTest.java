package io.freshet.expr.resolve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.value.ValueType;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** By the tests' own {@code earlier-zones.txt}, Tokyo had Dubai's time at version 1. */
class ZonePinsTest {
    private static final int EARLIER = 1;
    private static final SqlType INSTANT = SqlType.TIMESTAMPTZ;
    private static final Expr EVENING = value("2030-01-30 18:00+00", INSTANT);
    private static final Expr LOCAL = value("2030-01-30 18:00", SqlType.TIMESTAMP);
    private static final Expr MONTH = value("1 month", SqlType.INTERVAL);
    private static final Expr ONE = Exprs.int4(1);

    static Stream<Function<String, Expr>> usesOfAZone() {
        return Stream.of(
                zone -> call("timezone", SqlType.TIMESTAMP, text(zone), EVENING),
                zone -> call("timezone", INSTANT, text(zone), LOCAL),
                zone -> call("date_trunc", INSTANT, text("day"), EVENING, text(zone)),
                zone -> call("date_trunc", INSTANT, text("day"), in(zone)),
                zone -> call("date_add", INSTANT, EVENING, MONTH, text(zone)),
                zone -> call("+", INSTANT, in(zone), MONTH),
                zone -> call(
                        "make_timestamptz",
                        INSTANT,
                        Exprs.int4(2030),
                        ONE,
                        ONE,
                        ONE,
                        ONE,
                        value("1", SqlType.FLOAT8),
                        text(zone)),
                zone -> call("to_char", SqlType.TEXT, in(zone), text("HH24 TZ")),
                zone -> new Expr.Cast(in(zone), SqlType.TEXT, true),
                zone -> new Expr.Cast(in(zone), SqlType.DATE, true),
                zone -> new Expr.Cast(LOCAL, INSTANT.inZone(zone), true));
    }

    @ParameterizedTest
    @MethodSource("usesOfAZone")
    void aChangedZoneKeepsItsRulesAndAnotherIsLeftAlone(Function<String, Expr> use) {
        assertKeepsItsRules(use);
        assertThat(ZonePins.pin(use.apply("Europe/Paris"), EARLIER)).isEqualTo(use.apply("Europe/Paris"));
        assertThat(ZonePins.pin(use.apply("Asia/Tokyo"), EARLIER + 1)).isEqualTo(use.apply("Asia/Tokyo"));
    }

    @Test
    void aZoneThatComesFromTheDataKeepsItsRules() {
        assertKeepsItsRules(zone ->
                call("timezone", SqlType.TIMESTAMP, call("lower", SqlType.TEXT, text(zone)), in("Europe/Paris")));
        assertKeepsItsRules(zone -> new Expr.Cast(text("2030-01-01 " + zone), INSTANT, true));
        assertKeepsItsRules(zone -> new Expr.Cast(text("{2030-01-01 " + zone + "}"), INSTANT.array(), true));
    }

    @Test
    void aZoneThatCameLaterIsUnknown() {
        Expr written = text("2030-01-01 America/Coyhaique");

        assertThatThrownBy(() -> compute(ZonePins.pin(new Expr.Cast(written, INSTANT, true), EARLIER)))
                .hasMessageContaining("not recognized");
        assertThat(ZonePins.mayMeetNewZone(new Expr.Cast(written, SqlType.DATE, true), EARLIER))
                .isTrue();
        assertThat(ZonePins.mayMeetNewZone(new Expr.Cast(written, SqlType.DATE, true), EARLIER + 1))
                .isFalse();
    }

    private static void assertKeepsItsRules(Function<String, Expr> use) {
        assertThat(compute(ZonePins.pin(use.apply("Asia/Tokyo"), EARLIER)))
                .isEqualTo(compute(use.apply("Asia/Dubai")))
                .isNotEqualTo(compute(use.apply("Asia/Tokyo")));
    }

    private static Datum compute(Expr constant) {
        return Evaluator.compile(constant).value(Bindings.NONE);
    }

    private static Expr in(String zone) {
        return new Expr.Cast(EVENING, INSTANT.inZone(zone), false);
    }

    private static Expr call(String name, SqlType type, Expr... arguments) {
        return new Expr.Call(name, List.of(arguments), type);
    }

    private static Expr text(String text) {
        return value(text, SqlType.TEXT);
    }

    private static Expr value(String text, SqlType type) {
        return new Expr.Literal(ValueType.of(type).parse(text), type);
    }
}
