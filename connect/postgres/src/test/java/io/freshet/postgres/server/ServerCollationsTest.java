package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.ibm.icu.text.UnicodeSet;
import io.freshet.expr.Collated;
import io.freshet.expr.Collation;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.locale.Alphabet;
import io.freshet.expr.value.ValueType;
import io.freshet.servers.Locales;
import io.freshet.servers.PostgresServer;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each kind of collation passes its check against a real server, and then agrees with it on strings that the check never tried. */
class ServerCollationsTest {
    private static final int STRINGS = 5000 * Integer.getInteger("freshet.rounds", 1);
    private static final List<String> ALPHABETS = List.of(
            "aAáÁàbB -_.1290",
            "chCHzZsSßäÄaeåøñnıIiİl·'",
            "eé\u0301\u0323-!1 \u00AD\u0001",
            "аАбеЕёЁйи\u0306ґї ",
            "あアｱか゛がー中文字가각 ",
            "😀👍🏽\u200D\uE000\u0378€$\uD83E\uDEE8",
            "ΣσςΟόǅǆŉ ﬁ1",
            "เกแาaאב ابـ");

    private final Connection connection = PostgresServer.shared().newDatabase();
    private final Session session = new Session(connection, _ -> {});

    ServerCollationsTest() throws SQLException {}

    @AfterEach
    void close() {
        session.close();
    }

    /** {@code -Dfreshet.locales=de_DE,ja_JP} tries others. */
    static Stream<String> definitions() {
        return Stream.concat(
                Stream.of(System.getProperty("freshet.locales", "en_US,sv_SE,tr_TR")
                                .split(",", -1))
                        .parallel()
                        .map(locale -> "locale = '" + Locales.install(locale) + "'")
                        .toList()
                        .stream(),
                Stream.of(
                        "locale = 'C.utf8'",
                        "provider = builtin, locale = 'C.UTF-8'",
                        "provider = builtin, locale = 'PG_UNICODE_FAST'",
                        "provider = icu, locale = 'en-US'",
                        "provider = icu, locale = 'de-u-co-phonebk-kn'",
                        "provider = icu, locale = 'tr'",
                        "provider = icu, locale = 'en-u-kr-latn-digit'",
                        "provider = icu, locale = 'und', rules = '&a < z'",
                        "provider = icu, locale = 'und-u-ks-level2', deterministic = false",
                        "provider = icu, locale = 'und-u-ka-shifted-ks-level1', deterministic = false"));
    }

    @ParameterizedTest
    @MethodSource("definitions")
    void ordersAndCasesAsTheServerDoes(String definition) throws SQLException {
        Collation collation = create(definition);
        collation.requireOrder();
        collation.requireLetters();
        ValueType type = ValueType.of(SqlType.TEXT.with(new Collated(collation, Collated.Strength.IMPLICIT)));
        Alphabet alphabet = Alphabet.of(collation);
        UnicodeSet disputed = new UnicodeSet("[" + collation.order().disputed() + "]");
        assertThat(disputed.containsNone(0, 0x24F)).isTrue();
        store(randomStrings().filter(disputed::containsNone).toArray());
        List<List<String>> rows = session.all(
                "SELECT s, lower(s), upper(s), initcap(s), casefold(s), lag(s) OVER (ORDER BY s), s = lag(s) OVER (ORDER BY s) FROM t",
                row -> Arrays.asList(
                        row.getString(1),
                        row.getString(2),
                        row.getString(3),
                        row.getString(4),
                        row.getString(5),
                        row.getString(6),
                        row.getString(7)));
        for (List<String> row : rows.subList(1, rows.size())) {
            String text = row.getFirst();
            assertThat(List.of(
                            text,
                            alphabet.lower(text),
                            alphabet.upper(text),
                            alphabet.title(text),
                            alphabet.fold(text)))
                    .isEqualTo(row.subList(0, 5));
            Datum earlier = Datum.of(row.get(5));
            int sign = row.get(6).equals("t") ? 0 : -1;
            assertThat(Integer.signum(type.compare(earlier, Datum.of(text))))
                    .as("%s", row)
                    .isEqualTo(sign);
            assertThat(Integer.signum(Arrays.compareUnsigned(sortKey(type, earlier), sortKey(type, Datum.of(text)))))
                    .as("%s", row)
                    .isEqualTo(sign);
            assertThat(type.key(earlier).equals(type.key(Datum.of(text))))
                    .as("%s", row)
                    .isEqualTo(sign == 0);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "locale = 'C'",
                "locale = 'C.utf8'",
                "provider = builtin, locale = 'C.UTF-8'",
                "provider = builtin, locale = 'PG_UNICODE_FAST'",
                "provider = icu, locale = 'en'"
            })
    void classesOfCharactersAreTheServers(String definition) throws SQLException {
        Alphabet alphabet = Alphabet.of(create(definition));
        session.execute(
                "INSERT INTO t SELECT chr(c) FROM generate_series(1, 131071) c WHERE c NOT BETWEEN 55296 AND 57343");

        for (String name :
                "alpha digit alnum word upper lower space graph print punct blank cntrl xdigit ascii".split(" ", -1)) {
            UnicodeSet theirs = new UnicodeSet();
            session.all("SELECT s FROM t WHERE s ~ '[[:" + name + ":]]'", row -> theirs.add(row.getString(1)));
            UnicodeSet differing = theirs.complementAll(alphabet.members(name))
                    .retain(1, 131_071)
                    .remove(0xD800, 0xDFFF);
            assertThat(differing.toPattern(true)).as(definition + name).isEqualTo("[]");
        }
    }

    @Test
    void onlyWhatDependsOnAnOrderThatDiffersIsRefused() throws SQLException {
        // Hungarian has rules of its own, and Freshet has no table for them.
        Collation collation = create("locale = '" + Locales.install("hu_HU") + "'");
        assertThatThrownBy(collation::requireOrder).hasMessageContaining("COLLATE \"C\"");
        collation.requireEquality();
        assertThat(Alphabet.of(collation).upper("őz")).isEqualTo("ŐZ");
    }

    @Test
    void anotherEncodingsOrderOfBytesIsNotTakenForOurs() throws SQLException {
        session.execute("CREATE DATABASE windows TEMPLATE template0 ENCODING WIN1252");
        try (Session other =
                new Session(DriverManager.getConnection(PostgresServer.shared().jdbcUrl("windows")), _ -> {})) {
            assertThatThrownBy(new ServerCollations(other).ofDatabase()::requireOrder)
                    .hasMessageContaining("\"C in WIN1252\"");
        }
    }

    private Collation create(String definition) throws SQLException {
        session.execute("CREATE COLLATION mine (" + definition + "); CREATE TABLE t (s text COLLATE mine)");
        long oid = session.one("SELECT 'mine'::regcollation::oid", row -> row.getLong(1));
        session.execute("BEGIN");
        return new Types(session)
                .map(SqlType.TEXT.oid(), SqlType.NO_MODIFIER, oid, 0)
                .collation();
    }

    private static Stream<String> randomStrings() {
        Random random = new Random(Long.getLong("freshet.seed", 1));
        return IntStream.range(0, STRINGS).mapToObj(i -> {
            int[] letters = (ALPHABETS.get(i % ALPHABETS.size())
                            + (i % 3 == 0 ? ALPHABETS.get(random.nextInt(ALPHABETS.size())) : ""))
                    .codePoints()
                    .toArray();
            int[] text = random.ints(random.nextInt(7), 0, letters.length)
                    .map(at -> letters[at])
                    .toArray();
            return new String(text, 0, text.length);
        });
    }

    private void store(Object[] strings) throws SQLException {
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO t SELECT unnest(?)")) {
            insert.setArray(1, connection.createArrayOf("text", strings));
            insert.execute();
        }
    }

    private static byte[] sortKey(ValueType type, Datum value) {
        ByteArrayList key = new ByteArrayList();
        type.appendSortKey(value, key);
        return key.toByteArray();
    }
}
