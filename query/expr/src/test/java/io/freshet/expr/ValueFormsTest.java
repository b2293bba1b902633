package io.freshet.expr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Vector;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.value.ValueOrder;
import io.freshet.expr.value.ValueType;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ValueFormsTest {
    private final Samples samples = new Samples();

    static List<SqlType> types() {
        return Samples.TYPES;
    }

    @ParameterizedTest
    @MethodSource("types")
    void everySpellingIsReadAndWrittenAsPostgresDoes(SqlType type) throws SQLException {
        try (Oracle oracle = new Oracle()) {
            Samples.spellings(type).forEach(text -> oracle.check(Term.literal(text, type)));
            for (int i = 0; i < 50 * Samples.ROUNDS; i++) {
                oracle.check(Term.literal(samples.text(type), type));
            }
        }
    }

    /** Dates and intervals alone may forgive stray punctuation that PostgreSQL doesn't. */
    @ParameterizedTest
    @MethodSource("types")
    void damagedTextIsRefusedOrReadAsPostgresReadsIt(SqlType type) throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (int i = 0; i < 150 * Samples.ROUNDS; i++) {
                String text = damage(samples.pick(Samples.spellings(type)), samples.pick(Samples.spellings(type)));
                oracle.check(
                        Term.literal(text, type),
                        (ours, theirs) -> ours.failed()
                                || ours.equals(theirs)
                                || theirs.failedWith(SqlState.INVALID_DATETIME_FORMAT));
            }
        }
    }

    /** Replaces a few characters of one text with a few of another. */
    private String damage(String text, String donor) {
        int[] kept = text.codePoints().toArray();
        int[] given = donor.codePoints().toArray();
        int at = samples.random.nextInt(kept.length + 1);
        int end = Math.min(kept.length, at + samples.random.nextInt(3));
        int from = samples.random.nextInt(given.length + 1);
        return new String(kept, 0, at)
                + new String(given, from, Math.min(given.length - from, samples.random.nextInt(4)))
                + new String(kept, end, kept.length - end);
    }

    @ParameterizedTest
    @MethodSource("types")
    void damagedBinaryIsRefusedOrGivesASoundValue(SqlType type) {
        ValueType forms = ValueType.of(type);
        for (int i = 0; i < 500 * Samples.ROUNDS; i++) {
            byte[] sent = forms.send(forms.parse(samples.text(type)));
            byte[] damaged = Arrays.copyOf(sent, Math.max(1, sent.length + samples.pick(List.of(0, 0, 0, -1, 1))));
            damaged[samples.random.nextInt(damaged.length)] = (byte) samples.random.nextInt();
            Datum value;
            try {
                value = forms.receive(damaged);
            } catch (SqlException e) {
                assertThat(e.state().code())
                        .matches(type.kind() == TypeKind.JSONPATH ? "22...|0A000|42601" : "22...|0A000|42804");
                continue;
            }
            assertThat(forms.parse(forms.format(value))).as(forms.format(value)).isEqualTo(value);
        }
    }

    @ParameterizedTest
    @MethodSource("types")
    void keysAndSortKeysAgreeWithTheOrder(SqlType type) {
        ValueType forms = ValueType.of(type);
        List<Datum> values =
                new ArrayList<>(Samples.valid(type).stream().map(forms::parse).toList());
        values.add(Datum.NULL);
        ValueOrder order = ValueOrder.of(type, samples.random.nextBoolean(), type.oid() % 2 == 0);
        for (Datum left : values) {
            for (Datum right : values) {
                Vector pair = new Vector(2);
                left.setIn(pair, 0);
                right.setIn(pair, 1);
                int sign = Integer.signum(order.compare(pair, 0, pair, 1));
                byte[] leftRow = Datum.toRow(List.of(left));
                assertThat(Integer.signum(order.compare(leftRow, 0, Datum.toRow(List.of(right)), 0)))
                        .isEqualTo(sign);
                assertThat(Integer.signum(Arrays.compareUnsigned(sortKey(order, pair, 0), sortKey(order, pair, 1))))
                        .isEqualTo(sign);
                Vector keys =
                        Evaluator.compile(Exprs.key(new Expr.Column(0, type))).evaluate(new Vector[] {pair}, 2);
                assertThat(Datum.of(keys, 0).equals(Datum.of(keys, 1))).isEqualTo(sign == 0);
                assertThat(order.compare(keys, 0, pair, 0)).isZero();
            }
        }
    }

    private static byte[] sortKey(ValueOrder order, Vector values, int row) {
        ByteArrayList key = new ByteArrayList();
        order.appendSortKey(values, row, key);
        return key.toByteArray();
    }

    @Test
    void zoneAbbreviationsHaveTheOffsetsOfPostgres() throws SQLException {
        String abbreviations =
                "z zulu ut utc uct gmt wet bst cet met mez wat cest mest mesz eet ist sast eest eat idt pkt awst hkt jst kst acst aest acdt aedt nzst nzdt ndt adt brt nst ast edt est cdt cst mdt mst pdt pst akdt akst hst";
        try (Oracle oracle = new Oracle()) {
            for (String zone : abbreviations.split(" ", -1)) {
                oracle.check(Term.literal("2027-07-04 12:00 " + zone, SqlType.TIMESTAMPTZ));
            }
        }
    }

    @Test
    void longValuesNeedNoDeepStack() {
        String text = "a\\\\ ".repeat(200_000) + "z";
        ValueType array = ValueType.of(SqlType.TEXT.array());

        assertThat(array.parse("{" + text + "}")).isEqualTo(array.parse("{\"" + text + "\"}"));
        assertThat(ValueType.of(SqlType.BYTEA)
                        .parse("\\x" + "00 ".repeat(200_000))
                        .bytes())
                .hasSize(200_000);
        assertThatThrownBy(() -> ValueType.of(SqlType.JSONB).parse("[".repeat(200_000)))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    }
}
